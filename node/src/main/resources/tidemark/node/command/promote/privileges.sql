-- The functions by which the steps of a promotion give the source's owners and privileges, and no others.

-- Gives an object that was just made the privileges that it would have without this database's default privileges.
CREATE FUNCTION tidemark.undo_default_privileges(kind text, name text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM tidemark.run(format(
    CASE WHEN has.grantor IS NULL THEN 'GRANT %s ON %s %s TO %s' ELSE 'REVOKE %s ON %s %s FROM %s' END,
    privilege_type, word, name, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END))
  FROM (
      SELECT 'TABLE', relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner) FROM pg_class
      WHERE oid = CASE kind WHEN 'RELATION' THEN to_regclass(name) END
      UNION ALL SELECT kind, proacl, acldefault('f', proowner) FROM pg_proc
      WHERE oid = CASE kind WHEN 'ROUTINE' THEN to_regprocedure(name) END
      UNION ALL SELECT kind, typacl, acldefault('T', typowner) FROM pg_type
      WHERE oid = CASE kind WHEN 'TYPE' THEN to_regtype(name) END) object(word, acl, usual),
    LATERAL (
      SELECT grantee, privilege_type, has.grantor
      FROM aclexplode(acl) has FULL JOIN aclexplode(usual) due USING (grantee, privilege_type)
      WHERE num_nulls(has.grantor, due.grantor) = 1) has
  WHERE acl IS NOT NULL;
END $$;

-- For this function and the next four, see EarlyReaders. The column is empty for the whole table.
CREATE FUNCTION tidemark.keep_reader(target regclass, role name, only_column name) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF role <> current_user AND (role = 'public' OR to_regrole(quote_ident(role)) IS NOT NULL)
    AND (only_column = '' OR EXISTS (SELECT FROM pg_attribute WHERE (attrelid, attname) = (target, only_column)))
  THEN
    EXECUTE format('GRANT SELECT %s ON %s TO %I', '(' || quote_ident(nullif(only_column, '')) || ')', target, role);
  END IF;
END $$;

CREATE FUNCTION tidemark.drop_reader(kind text, target text, role name, only_column name DEFAULT '') RETURNS void
  LANGUAGE plpgsql AS $$
BEGIN
  IF role <> current_user AND (role = 'public' OR to_regrole(quote_ident(role)) IS NOT NULL)
    AND (only_column = '' OR EXISTS (SELECT FROM pg_attribute WHERE (attrelid, attname) = (to_regclass(target), only_column)))
  THEN
    EXECUTE format(
      'REVOKE %s %s ON %s %s FROM %I CASCADE', CASE kind WHEN 'TABLE' THEN 'SELECT' ELSE 'USAGE' END,
      '(' || quote_ident(nullif(only_column, '')) || ')', kind, target, role);
  END IF;
END $$;

-- Not truly IMMUTABLE: the planner calls it, so the refusal depends on no row.
CREATE FUNCTION tidemark.refuse_read(target text) RETURNS bool LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS $$
BEGIN
  RAISE 'table % is not readable yet', target USING ERRCODE = '40001',
    DETAIL = 'The table is being promoted, and does not have all its policies yet.',
    HINT = 'Try again shortly. If "tidemark promote" has ended, run it again.';
END $$;
GRANT EXECUTE ON FUNCTION tidemark.refuse_read TO PUBLIC;

-- A restrictive policy counts only beside a permissive one.
CREATE FUNCTION tidemark.await_policies(target regclass, binds_owner bool) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format(
    'ALTER TABLE %1$s ENABLE ROW LEVEL SECURITY; CREATE POLICY _tm_any ON %1$s USING (tidemark.refuse_read(%1$L));'
    'CREATE POLICY _tm_closed ON %1$s AS RESTRICTIVE USING (tidemark.refuse_read(%1$L))', target);
  IF binds_owner THEN
    EXECUTE format('ALTER TABLE %s FORCE ROW LEVEL SECURITY', target);
  END IF;
END $$;

-- If a step that provides one of these facts has failed, the readers wait for the source's grants, which need it too.
CREATE FUNCTION tidemark.apply_policies(target regclass, readers jsonb, facts jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF EXISTS (SELECT FROM tidemark.promotion_step WHERE NOT done AND facts ?| provides) THEN
    PERFORM tidemark.drop_reader('TABLE', target::text, role) FROM jsonb_array_elements_text(readers) role;
  END IF;
  EXECUTE format('DROP POLICY _tm_any ON %1$s; DROP POLICY _tm_closed ON %1$s', target);
END $$;

CREATE FUNCTION tidemark.count_grants_by(role regrole) RETURNS int8 LANGUAGE plpgsql AS $$
BEGIN
  RETURN (
    SELECT count(*) + count(*) FILTER (WHERE is_grantable)
    FROM (
        SELECT relacl FROM pg_class UNION ALL SELECT attacl FROM pg_attribute UNION ALL SELECT proacl FROM pg_proc
        UNION ALL SELECT typacl FROM pg_type UNION ALL SELECT nspacl FROM pg_namespace) lists(acl),
      aclexplode(acl)
    WHERE acl IS NOT NULL AND grantor = role);
END $$;

-- Grants one privilege as the role that has passed it on, so that revoking the role's own takes it away.
CREATE FUNCTION tidemark.grant_as(role name, object text, statement text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  before int8 := tidemark.count_grants_by(quote_ident(role)::regrole);
  as_role text := format('SET LOCAL ROLE %I; %s; SET LOCAL ROLE %I', role, statement, current_setting('role'));
BEGIN
  IF cardinality(parse_ident(object)) = 1 THEN
    EXECUTE as_role;
  ELSE
    PERFORM tidemark.with_schemas(role, object, '', as_role);
  END IF;
  IF tidemark.count_grants_by(quote_ident(role)::regrole) = before THEN -- PostgreSQL only warns.
    RAISE '% cannot pass that privilege on', quote_ident(role) USING ERRCODE = '42501';
  END IF;
END $$;

-- For this function and the next two, see DefinerRoutines.
CREATE FUNCTION tidemark.refusing_body() RETURNS text LANGUAGE sql IMMUTABLE
RETURN $$BEGIN
  RAISE 'this routine is being promoted' USING ERRCODE = '40001',
    HINT = 'Try again shortly. If "tidemark promote" has ended, run it again.';
END$$;

CREATE FUNCTION tidemark.hold_routine(signature text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF to_regclass('tidemark.held_routine') IS NULL THEN
    RETURN; -- A step that had failed is tried again, after the release.
  END IF;
  WITH held AS (
    INSERT INTO tidemark.held_routine
    SELECT p.oid, prolang, prosrc FROM pg_proc p JOIN pg_language l ON l.oid = prolang
    WHERE p.oid = to_regprocedure(signature) AND lanpltrusted
    RETURNING routine)
  UPDATE pg_proc SET prolang = (SELECT oid FROM pg_language WHERE lanname = 'plpgsql'), prosrc = tidemark.refusing_body()
  WHERE oid = (TABLE held);
END $$;

-- One that its owner has replaced meanwhile stays as it is.
CREATE FUNCTION tidemark.release_routines() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE pg_proc SET prolang = language, prosrc = body FROM tidemark.held_routine
  WHERE oid = routine AND prosrc = tidemark.refusing_body();
  DROP TABLE tidemark.held_routine;
END $$;

-- Grants a privilege on what comes with PostgreSQL or an extension. This release may lack what is built in.
CREATE FUNCTION tidemark.grant_shipped(statement text, built_in bool) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT current_setting('is_superuser')::bool THEN
    RAISE 'Tidemark''s role is no superuser' USING ERRCODE = '42501';
  END IF;
  EXECUTE statement;
EXCEPTION WHEN undefined_table OR undefined_function THEN
  IF NOT built_in THEN
    RAISE;
  END IF;
END $$;

-- No command does this.
CREATE FUNCTION tidemark.hand_over_extension(extension name, role regrole) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  id oid;
  owner oid;
  here oid := (SELECT oid FROM pg_database WHERE datname = current_database());
BEGIN
  SELECT oid, extowner INTO STRICT id, owner FROM pg_extension WHERE extname = extension;
  IF owner <> role THEN
    UPDATE pg_extension SET extowner = role WHERE oid = id;
    DELETE FROM pg_shdepend WHERE (dbid, classid, objid, deptype) = (here, 'pg_extension'::regclass, id, 'o');
    INSERT INTO pg_shdepend VALUES (here, 'pg_extension'::regclass, id, 0, 'pg_authid'::regclass, role, 'o');
  END IF;
END $$;

-- pg_dump reads every table, also those in which a promotion and a switchover keep their records. These can quote rows
-- and sequences, so beside the database's owner they are shown only to the owners and grantees that could dump all else.
CREATE FUNCTION tidemark.show_records() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  roles text;
BEGIN
  WITH dumped AS MATERIALIZED (
    SELECT c.* FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE relkind IN ('r', 'p', 'S') AND nspname !~ '^(pg_|information_schema$|tidemark(_|$))'
      AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (c.tableoid, c.oid, 'e')))
  SELECT string_agg(quote_ident(rolname), ', ') INTO roles FROM pg_roles r
  WHERE rolname = 'pg_database_owner' OR NOT rolsuper AND NOT rolname ^@ 'tidemark_'
    AND oid IN (SELECT grantee FROM dumped, aclexplode(coalesce(nullif(relacl, '{}'), acldefault('r', relowner))))
    AND NOT EXISTS (
      SELECT FROM dumped
      WHERE NOT has_table_privilege(r.oid, oid, 'SELECT')
        OR relrowsecurity AND NOT rolbypassrls AND NOT pg_has_role(r.oid, relowner, 'USAGE'));
  PERFORM tidemark.run(format('GRANT SELECT ON %s TO %s', oid::regclass, roles)) FROM pg_class
  WHERE relnamespace = 'tidemark'::regnamespace AND relname IN ('promotion', 'promotion_step', 'ddl_depth', 'switchover');
END $$;
