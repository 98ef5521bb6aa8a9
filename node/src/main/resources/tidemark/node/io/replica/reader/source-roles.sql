-- The source's roles, as capture last saw them (see SourceRoles). "member_of" has the roles whose privileges one has
-- there, and itself. "memberships" has what pg_has_role() grants it of each role, and "settings" are for
-- role-settings.sql. A "stand_in" owns its views and routines here if its namesake cannot; see owner_for().
-- "id" is the role's OID there, on the server that "server_started" then. For "lost" and "unsettled", see lost-rights.sql.
-- A role that the source has dropped or renamed keeps its row, with the time in "gone_at", and has lost all.
-- "unset" has the statements for the role's settings that Tidemark's role may not run.
CREATE TABLE tidemark.source_roles (
  name name PRIMARY KEY, superuser bool NOT NULL, bypasses_row_security bool NOT NULL, member_of name[] NOT NULL,
  memberships jsonb NOT NULL, settings jsonb NOT NULL, stand_in name NOT NULL UNIQUE, has_stand_in bool NOT NULL DEFAULT false,
  id oid, server_started timestamptz, gone_at timestamptz, lost text[] NOT NULL DEFAULT ARRAY[]::text[],
  unsettled text[] NOT NULL DEFAULT ARRAY[]::text[], unset text, holder jsonb);
CREATE INDEX ON tidemark.source_roles (name) WHERE has_stand_in;

-- Those by which the roles here go. Once a role has been dropped on both servers, its name is free for one of the replica's own.
CREATE VIEW tidemark.namesakes AS
SELECT name, superuser, member_of, memberships, stand_in FROM tidemark.source_roles WHERE gone_at IS NULL OR 'ROLE' = ANY (unsettled);

CREATE FUNCTION tidemark_data.stand_in_for(source_role name) RETURNS name LANGUAGE sql STABLE
RETURN 'tidemark_as_' || left(regexp_replace(source_role, '[^a-z0-9_]', '', 'g'), 24) || '_'
  || left(encode(sha256(convert_to(source_role, getdatabaseencoding())), 'hex'), 24);

-- One row: which RoleSet that is. Changed roles are 'stored', then what goes by them is 'due', and then they are 'followed'.
-- "owned" has, by role, the ranges of owners.sql; see store_owners().
CREATE TABLE tidemark_data.role_set AS SELECT 0::int8 AS queues, 0::int8 AS version, 'followed'::text AS state, jsonb_build_object() AS owned;

-- Takes the rows of roles.sql, or those that a copy has stored. Of the roles that are gone it keeps all that this server
-- has, and the last thousand others, which a head may have.
CREATE FUNCTION tidemark_data.store_source_roles(roles jsonb, of_queues int8, new_version int8) RETURNS void LANGUAGE plpgsql
  SET enable_seqscan = on SET enable_hashjoin = on SET jit = off AS $$
DECLARE
  has_changed bool;
BEGIN
  PERFORM FROM tidemark_data.role_set FOR NO KEY UPDATE; -- A lock on the table would wait for ANALYZE.
  IF EXISTS (SELECT FROM tidemark_data.role_set WHERE queues = of_queues AND version > new_version) THEN
    RETURN;
  END IF;
  UPDATE tidemark_data.role_set SET queues = of_queues, version = new_version WHERE (queues, version) <> (of_queues, new_version);
  PERFORM tidemark_data.store_owners(roles) WHERE roles <> '[]';
  INSERT INTO tidemark.former_owners
  SELECT name FROM tidemark.source_roles known JOIN jsonb_populate_recordset(NULL::tidemark.source_roles, roles) given USING (name, server_started)
  WHERE known.id <> given.id AND known.gone_at IS NULL AND given.gone_at IS NULL
    AND known.id IN (SELECT id FROM jsonb_to_recordset(roles) each(id oid, gone_at text) WHERE gone_at IS NULL);
  WITH given AS (
    SELECT * FROM jsonb_populate_recordset(NULL::tidemark.source_roles, roles)
  ), known AS (
    SELECT *, lost || tidemark_data.rights_of(r) AS had FROM tidemark.source_roles r
  ), present AS (
    SELECT coalesce(g.name, k.name) AS name, g.superuser IS TRUE, g.bypasses_row_security IS TRUE, coalesce(g.member_of, ARRAY[]::name[]),
      coalesce(g.memberships, jsonb_build_object()), coalesce(g.settings, jsonb_build_object()), coalesce(g.id, k.id),
      coalesce(g.server_started, k.server_started),
      CASE WHEN g.name IS NULL OR g.gone_at IS NOT NULL THEN coalesce(k.gone_at, g.gone_at, now()) END,
      ARRAY(
        SELECT unnest(g.lost || k.had || renamed.had)
        EXCEPT SELECT unnest(tidemark_data.rights_of(ROW(g.*)::tidemark.source_roles)) ORDER BY 1) AS lost
    FROM given g FULL JOIN known k USING (name)
    LEFT JOIN known renamed ON (renamed.id, renamed.server_started) = (g.id, g.server_started) AND renamed.gone_at IS NULL
    WHERE roles <> '[]')
  INSERT INTO tidemark.source_roles AS r (
    name, superuser, bypasses_row_security, member_of, memberships, settings, id, server_started, gone_at, lost, unsettled, stand_in)
  SELECT *, lost, tidemark_data.stand_in_for(name)
  FROM (
    TABLE present
    EXCEPT SELECT name, superuser, bypasses_row_security, member_of, memberships, settings, id, server_started, gone_at, lost FROM known) changed
  ON CONFLICT (name) DO UPDATE
  SET (superuser, bypasses_row_security, member_of, memberships, settings, id, server_started, gone_at, lost) = (
      excluded.superuser, excluded.bypasses_row_security, excluded.member_of, excluded.memberships, excluded.settings, excluded.id,
      excluded.server_started, excluded.gone_at, excluded.lost),
    unsettled = ARRAY(SELECT each FROM unnest(excluded.lost) each WHERE each = ANY (r.unsettled) OR each <> ALL (r.lost));
  has_changed := FOUND;
  UPDATE tidemark_data.role_set SET state = 'stored' WHERE has_changed;
  DELETE FROM tidemark.source_roles
  WHERE has_changed AND name = ANY (ARRAY(
    SELECT name FROM tidemark.source_roles WHERE gone_at IS NOT NULL AND to_regrole(quote_ident(name)) IS NULL
      AND NOT roles @> jsonb_build_array(jsonb_build_object('name', name))
    ORDER BY gone_at DESC OFFSET 1000));
  IF has_changed AND EXISTS (SELECT FROM tidemark_data.followed WHERE limits IS NOT NULL) THEN
    ALTER FUNCTION tidemark.require_standing COST 100; -- Makes sessions plan their prepared statements again.
  END IF;
END $$;

-- A stand-in is known by a setting that only a superuser can give it.
CREATE FUNCTION tidemark_data.make_stand_in(role name) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF to_regrole(role) IS NULL THEN
    BEGIN
      EXECUTE format(
        'CREATE ROLE %1$I NOLOGIN %2$s; ALTER ROLE %1$I SET tidemark.stands_in = on', role,
        CASE role WHEN 'tidemark_as_superuser' THEN 'BYPASSRLS IN ROLE pg_read_all_data' END);
    EXCEPTION WHEN duplicate_object OR unique_violation THEN
      RAISE lock_not_available USING MESSAGE = 'another session of this server has just made the role ' || role;
    END;
  END IF;
  IF NOT EXISTS (SELECT FROM pg_db_role_setting WHERE setrole = to_regrole(role) AND 'tidemark.stands_in=on' = ANY (setconfig)) THEN
    RAISE 'the role % on the replica is not Tidemark''s; rename or drop it', role;
  END IF;
  UPDATE tidemark.source_roles SET has_stand_in = true WHERE stand_in = role AND NOT has_stand_in;
  IF FOUND THEN
    PERFORM tidemark_data.reconsider(false);
  END IF;
END $$;
