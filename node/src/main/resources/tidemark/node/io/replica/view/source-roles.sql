-- The source's roles, as capture last saw them (see SourceRoles). "member_of" has the roles whose privileges one has
-- there, and itself. "memberships" has what pg_has_role() grants it of each role, and "settings" are for
-- role-settings.sql. A "stand_in" owns its views and routines here if its namesake cannot; see owner_for().
CREATE TABLE tidemark.source_roles (
  name name PRIMARY KEY, superuser bool NOT NULL, bypasses_row_security bool NOT NULL, member_of name[] NOT NULL,
  memberships jsonb NOT NULL, settings jsonb NOT NULL, stand_in name NOT NULL UNIQUE, has_stand_in bool NOT NULL DEFAULT false,
  once_read_all_data bool NOT NULL DEFAULT false);
CREATE INDEX ON tidemark.source_roles (name) WHERE has_stand_in;

CREATE FUNCTION tidemark_data.stand_in_for(source_role name) RETURNS name LANGUAGE sql STABLE
RETURN 'tidemark_as_' || left(regexp_replace(source_role, '[^a-z0-9_]', '', 'g'), 24) || '_'
  || left(encode(sha256(convert_to(source_role, getdatabaseencoding())), 'hex'), 24);

CREATE FUNCTION tidemark_data.store_source_roles(roles jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  has_changed bool;
BEGIN
  WITH given AS (
    SELECT * FROM jsonb_to_recordset(roles)
      each(name name, superuser bool, bypasses_row_security bool, member_of name[], memberships jsonb, settings jsonb)
  ), gone AS (
    DELETE FROM tidemark.source_roles WHERE name NOT IN (SELECT name FROM given) RETURNING 1
  ), stored AS (
    INSERT INTO tidemark.source_roles SELECT *, tidemark_data.stand_in_for(name)
    FROM (TABLE given EXCEPT SELECT name, superuser, bypasses_row_security, member_of, memberships, settings FROM tidemark.source_roles) changed
    ON CONFLICT (name) DO UPDATE
    SET (superuser, bypasses_row_security, member_of, memberships, settings)
      = (excluded.superuser, excluded.bypasses_row_security, excluded.member_of, excluded.memberships, excluded.settings),
      once_read_all_data = source_roles.once_read_all_data OR source_roles.memberships ? 'pg_read_all_data'
    RETURNING 1)
  SELECT EXISTS (TABLE gone UNION ALL TABLE stored) INTO has_changed;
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
