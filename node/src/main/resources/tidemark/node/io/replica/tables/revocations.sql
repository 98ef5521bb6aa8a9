-- PostgreSQL checks privileges in a cache. A transaction that already has its locks need not notice a revocation, and a
-- commit is visible before any cache is told of it. Such a transaction would go on to read later commits, so it is refused.

-- "relation" is 0 for a schema or a routine. A transaction that begins after "noticed" has the present privileges.
CREATE TABLE tidemark.revocations (relation oid NOT NULL, grantee oid NOT NULL, noticed timestamptz NOT NULL DEFAULT 'infinity')
  WITH (vacuum_truncate = off);

CREATE FUNCTION tidemark_data.note_revocations() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF EXISTS (TABLE tidemark.consistent) AND (new.relation = old.relation OR new.kind = 'SCHEMA' AND old.made_name IS NOT NULL
      OR (SELECT prosecdef FROM pg_proc WHERE oid = new.routine AND oid = old.routine)) THEN
    INSERT INTO tidemark.revocations
    SELECT DISTINCT coalesce(new.relation::oid, 0), grantee FROM tidemark_data.grantees(tidemark_data.grants_except(old.granted, new.granted));
  END IF;
  RETURN NULL;
END $$;
CREATE TRIGGER note_revocations AFTER UPDATE OF granted ON tidemark_data.followed
  FOR EACH ROW WHEN (NOT new.granted @> old.granted) EXECUTE FUNCTION tidemark_data.note_revocations();
ALTER TABLE tidemark_data.followed ENABLE ALWAYS TRIGGER note_revocations;

-- Part of tidemark.admit(). Nothing says through which views the table is read, but the transaction has locked them.
CREATE FUNCTION tidemark.require_present_privileges(named regclass, reader oid) RETURNS void LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  IF EXISTS (
      SELECT FROM tidemark.revocations r, pg_roles
      WHERE now() <= noticed AND NOT rolsuper
        AND (oid = reader OR r.relation <> named AND rolname IN (current_user, session_user, current_setting('role')))
        AND CASE WHEN grantee = 0 OR pg_has_role(oid, grantee, 'USAGE') THEN
          r.relation IN (0, named) OR r.relation IN (
            SELECT relation FROM pg_locks JOIN pg_class c ON c.oid = relation AND relkind = 'v' WHERE pid = pg_backend_pid()) END) THEN
    RAISE 'a privilege has been revoked since this transaction began' USING ERRCODE = '40001', HINT = 'Try again, in a new transaction.';
  END IF;
END $$;

CREATE FUNCTION tidemark_data.forget_revocations() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF EXISTS (TABLE tidemark.revocations) THEN
    DELETE FROM tidemark.revocations WHERE noticed < clock_timestamp() AND NOT EXISTS (
      SELECT FROM pg_stat_get_activity(NULL) WHERE datid = (tidemark.incarnation())[1] AND backend_type = 'client backend' AND xact_start <= noticed);
    UPDATE tidemark.revocations SET noticed = clock_timestamp() WHERE noticed = 'infinity';
  END IF;
END $$;
