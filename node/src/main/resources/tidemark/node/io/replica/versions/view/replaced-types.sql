-- A prepared statement keeps the types of its parameters and results. If a column then gets another of the source's
-- types, in the place of a stand-in or of an earlier form of that type, the statement fails for good or answers wrongly.
-- No session can see what another has prepared, so all readers' sessions are ended.

-- The views that this transaction has set aside, each with the types of its columns. Empty outside of one.
CREATE TABLE tidemark_data.replaced_view (name text NOT NULL, types jsonb NOT NULL);

-- Runs at the commit, so no attempt that is rolled back ends a session. The old view is still locked then, so a new
-- session prepares its statements on the new one.
CREATE FUNCTION tidemark_data.end_outdated_sessions() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
  is_outdated bool;
BEGIN
  WITH replaced AS (DELETE FROM tidemark_data.replaced_view RETURNING name, types)
  SELECT bool_or(atttypid >= 16384 AND atttypid <> (types ->> attname)::oid AND tidemark.is_replicated_view(attrelid))
  INTO is_outdated FROM replaced JOIN pg_attribute ON attrelid = to_regclass(name);
  IF is_outdated THEN
    PERFORM pg_stat_clear_snapshot();
    PERFORM pg_terminate_backend(pid)
    FROM (
      SELECT pid FROM pg_stat_get_activity(NULL) JOIN pg_roles r ON r.oid = usesysid
      WHERE datid = (tidemark.incarnation())[1] AND pid <> pg_backend_pid()
        AND coalesce(backend_type, 'client backend') = 'client backend'
        AND NOT (application_name ^@ 'tidemark ' AND pg_has_role(r.oid, current_user, 'USAGE'))
        AND (current_setting('is_superuser')::bool
          OR NOT rolsuper AND (pg_has_role(r.oid, 'USAGE') OR pg_has_role('pg_signal_backend', 'USAGE')))
      OFFSET 0) readers;
  END IF;
  RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER end_outdated_sessions AFTER INSERT ON tidemark_data.replaced_view INITIALLY DEFERRED
  FOR EACH ROW EXECUTE FUNCTION tidemark_data.end_outdated_sessions();
ALTER TABLE tidemark_data.replaced_view ENABLE ALWAYS TRIGGER end_outdated_sessions;
