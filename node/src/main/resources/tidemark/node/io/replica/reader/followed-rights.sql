-- Who owns the source's objects here, and who may use them.

-- The role that owns a source role's views and routines here. That is its namesake, unless it is missing or would give
-- the code more rights than it has on the source. A superuser's stand-in can read everything, and change nothing.
CREATE FUNCTION tidemark_data.owner_for(source_role name) RETURNS name LANGUAGE plpgsql AS $$
BEGIN
  RETURN CASE
    WHEN (SELECT superuser FROM tidemark.source_roles WHERE name = source_role) THEN 'tidemark_as_superuser'
    WHEN source_role = 'pg_database_owner' OR (SELECT 'pg_read_all_data' = ANY (member_of) FROM tidemark.source_roles WHERE name = source_role)
      THEN tidemark_data.stand_in_for(source_role)
    WHEN NOT EXISTS (SELECT FROM tidemark.extra_memberships WHERE role = source_role) AND EXISTS (
      SELECT FROM pg_roles r WHERE rolname = source_role AND NOT EXISTS (
        SELECT FROM pg_roles strong
        WHERE (strong.rolsuper OR strong.rolcreaterole OR strong.rolreplication OR strong.rolbypassrls
            OR strong.rolname ^@ 'tidemark_' OR strong.rolname IN (
              'pg_read_all_data', 'pg_write_all_data', 'pg_read_server_files', 'pg_write_server_files',
              'pg_execute_server_program'))
          AND pg_has_role(r.oid, strong.oid, 'MEMBER'))) THEN source_role
    ELSE tidemark_data.stand_in_for(source_role) END;
END $$;

-- The source's grants, for the roles that this server has. A stand-in gets all that its role inherits.
CREATE FUNCTION tidemark_data.grants_for(wanted jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  RETURN (
    SELECT coalesce(jsonb_agg(DISTINCT tidemark_data.grant_to(id, "column")), '[]')
    FROM (
      SELECT grantee, "column"
      FROM jsonb_to_recordset(wanted -> 'grants') given(role name, "column" text),
        LATERAL (
          SELECT tidemark_data.heirs_of(role) WHERE role <> 'tidemark_views' AND NOT role ^@ 'tidemark_as_'
            AND NOT (role = 'pg_database_owner' AND wanted -> 'grants' @> jsonb_build_array(jsonb_build_object('role', 'public', 'column', '')))
          UNION ALL SELECT stand_in FROM tidemark.source_roles WHERE has_stand_in AND role = ANY (member_of)) here(grantee)
      UNION ALL
      SELECT 'tidemark_as_superuser', '' WHERE wanted ->> 'kind' = 'REVOCATION'
      UNION ALL
      SELECT stand_in, '' FROM tidemark.source_roles
      WHERE has_stand_in AND 'pg_read_all_data' = ANY (member_of) AND wanted ->> 'kind' IN ('SCHEMA', 'TABLE', 'VIEW')
        AND wanted -> 'grants' <> '[]') grants,
      LATERAL (
        SELECT oid FROM pg_roles WHERE rolname = grantee AND NOT rolsuper UNION ALL SELECT 0 WHERE grantee = 'public' OFFSET 0) role(id));
END $$;

-- For a name that the source's schema has given up. A promotion drops what has that name here, once it is empty.
CREATE FUNCTION tidemark_data.note_former_schema(f tidemark_data.followed) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO tidemark_data.view_schema SELECT n.oid, nspname FROM pg_namespace n
  WHERE n.oid = (SELECT tidemark_data.present(f)) AND pg_get_userbyid(nspowner) = current_user
    AND NOT EXISTS (SELECT FROM tidemark_data.view_schema WHERE schema = n.oid);
END $$;

-- A schema is made by the first object that needs it.
CREATE FUNCTION tidemark_data.follow_schema(f tidemark_data.followed) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  id oid := to_regnamespace(f.wanted ->> 'name');
  grants jsonb := tidemark_data.grants_for(f.wanted);
  everyone jsonb := jsonb_build_array(tidemark_data.grant_to(0, ''));
BEGIN
  IF f.made_name <> f.wanted ->> 'name' THEN
    PERFORM tidemark_data.change_grants(f.kind, tidemark_data.present(f), f.granted, '[]');
    PERFORM tidemark_data.note_former_schema(f);
    UPDATE tidemark_data.followed SET made = NULL WHERE kind = 'SCHEMA' AND wanted ->> 'name' = f.made_name;
  END IF;
  IF (f.made_name IS NULL OR f.made_name <> 'public' AND f.wanted ->> 'name' = 'public')
    AND has_schema_privilege('public', id, 'USAGE') AND NOT grants @> everyone THEN
    -- Here it is open to all, as "public" is in a new database. Those whom the replica has granted a table stay in.
    f.granted := f.granted || everyone;
    SELECT coalesce(jsonb_agg(DISTINCT tidemark_data.grant_to(grantee, '')), '[]') INTO f.own_grants
    FROM pg_class c
      LEFT JOIN (
        SELECT tidemark_data.present(t), t.granted FROM tidemark_data.followed t WHERE t.kind = 'TABLE' OFFSET 0
      ) carried(view, granted) ON carried.view = c.oid,
      tidemark_data.grantees(
        tidemark_data.grants_except(tidemark_data.grants_on('VIEW', c.oid), coalesce(carried.granted, '[]')))
    WHERE relnamespace = id AND grantee <> 0;
  END IF;
  PERFORM tidemark_data.follow_grants(f, id, grants || f.own_grants);
  UPDATE tidemark_data.followed
  SET made = id, made_name = wanted ->> 'name', granted = grants, due_at = NULL, problem = nullif(wanted ->> 'obstacle', '')
  WHERE (object, kind) = (f.object, f.kind);
END $$;

-- For an extension's routine that the source has revoked from everyone. Once that ends, everyone gets it back.
CREATE FUNCTION tidemark_data.follow_revocation(f tidemark_data.followed) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  name text := coalesce(f.wanted ->> 'name', f.made_name);
  id oid := (
    SELECT oid FROM pg_proc p
    WHERE proname = (parse_ident(name, false))[2]::name AND oid::regprocedure::text = name
      AND EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (p.tableoid, p.oid, 'e')));
  grants jsonb := tidemark_data.grants_for(f.wanted);
  everyone jsonb := jsonb_build_array(tidemark_data.grant_to(0, ''));
BEGIN
  IF has_function_privilege('public', id, 'EXECUTE') THEN
    f.own_grants := everyone;
  ELSIF f.own_grants = '[]' THEN
    grants := '[]'; -- The replica has revoked it too, and so decides who may call it.
  END IF;
  PERFORM tidemark_data.change_grants('ROUTINE', id, f.granted || everyone, CASE WHEN f.wanted IS NULL THEN f.own_grants ELSE grants END);
  UPDATE tidemark_data.followed
  SET made = id, made_name = name, granted = grants, own_grants = f.own_grants, due_at = NULL,
    problem = CASE WHEN has_function_privilege('public', id, 'EXECUTE') THEN 'Tidemark''s role does not own it' END
  WHERE (object, kind) = (f.object, f.kind);
END $$;

-- For when roles have changed, here or on the source, an object has been altered by hand, or what could not be made may have become possible.
CREATE FUNCTION tidemark_data.reconsider(retries bool) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF retries THEN
    PERFORM tidemark_data.find_extra_memberships();
    UPDATE tidemark_data.followed SET due_at = 0
    WHERE problem IS NOT NULL OR kind IN ('SETTINGS', 'PREREQUISITE', 'REVOCATION') OR object IN (TABLE tidemark_data.newly_absent);
    UPDATE tidemark_data.followed SET made = NULL, due_at = 0 WHERE (object, kind) IN (SELECT object, kind FROM tidemark_data.altered);
  END IF;
  WITH list AS MATERIALIZED (
    SELECT kind, grants, tidemark_data.grants_for(jsonb_build_object('kind', kind, 'grants', grants)) AS here
    FROM (SELECT DISTINCT kind, wanted -> 'grants' FROM tidemark_data.followed WHERE wanted IS NOT NULL) lists(kind, grants)
  ), owner AS MATERIALIZED (
    SELECT role, tidemark_data.owner_for(role)::text AS here
    FROM (SELECT DISTINCT wanted ->> 'owner' FROM tidemark_data.followed WHERE kind IN ('VIEW', 'ROUTINE')) owners(role))
  UPDATE tidemark_data.followed SET due_at = 0
  WHERE made IS NOT NULL AND wanted IS NOT NULL AND (
    (kind, wanted -> 'grants', granted) NOT IN (TABLE list)
    OR kind IN ('VIEW', 'ROUTINE') AND (wanted ->> 'owner', substr(made, 33)) NOT IN (SELECT * FROM owner WHERE role IS NOT NULL));
  IF to_regproc('tidemark_data.reconsider_parts') IS NOT NULL THEN
    PERFORM tidemark_data.reconsider_parts();
  END IF;
END $$;

-- A restore may have left out owners and privileges. A routine then belongs to a superuser, and is open to all.
-- Types and routines keep their definitions, since users' tables and indexes may rest on those.
CREATE FUNCTION tidemark_data.distrust_restored() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE tidemark_data.followed SET made = NULL, due_at = 0 WHERE kind NOT IN ('TYPE', 'ROUTINE');
  UPDATE tidemark_data.followed
  SET made = left(made, 32), due_at = 0, granted = granted || tidemark_data.grant_to(0, ''), fingerprint = tidemark_data.fingerprint(kind, routine)
  WHERE kind = 'ROUTINE';
END $$;
