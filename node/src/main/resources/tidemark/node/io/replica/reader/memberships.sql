-- Memberships belong to the whole server, so Tidemark changes none. What it carries goes by the source's instead.

-- The memberships between two of the source's roles that only the replica has.
CREATE TABLE tidemark.extra_memberships (role name, member name, PRIMARY KEY (role, member));

CREATE FUNCTION tidemark_data.find_extra_memberships() RETURNS void LANGUAGE plpgsql SET enable_seqscan = on AS $$
BEGIN
  WITH RECURSIVE above(member, role) AS (
    SELECT member, roleid FROM pg_auth_members
    UNION
    SELECT above.member, roleid FROM above JOIN pg_auth_members m ON m.member = role
  ), extra AS (
    SELECT g.name AS role, m.name AS member
    FROM above JOIN tidemark.namesakes g ON g.name = pg_get_userbyid(role) JOIN tidemark.namesakes m ON m.name = pg_get_userbyid(member)
    WHERE NOT m.superuser AND NOT m.name ^@ 'tidemark_' AND NOT m.name ^@ 'pg_' AND NOT pg_has_role(member, current_user, 'USAGE')
      AND (NOT m.memberships ? g.name OR pg_has_role(member, role, 'USAGE') AND g.name <> ALL (m.member_of))
  ), gone AS (DELETE FROM tidemark.extra_memberships WHERE (role, member) NOT IN (TABLE extra))
  INSERT INTO tidemark.extra_memberships TABLE extra ON CONFLICT DO NOTHING;
  PERFORM tidemark_data.settle_lost_rights();
END $$;

-- Who gets what the source has granted to a role. A role that has extra members gets nothing itself, since they would
-- inherit it. Its rightful members get it directly, unless they would pass it on to an extra one.
CREATE FUNCTION tidemark_data.heirs_of(source_role name) RETURNS SETOF name LANGUAGE plpgsql ROWS 1 AS $$
DECLARE
  extra oid[] := ARRAY(SELECT to_regrole(quote_ident(member)) FROM tidemark.extra_memberships WHERE role = source_role);
BEGIN
  IF source_role = 'pg_database_owner' THEN -- Here it stands for the owner of another database.
    RETURN QUERY SELECT DISTINCT tidemark_data.heirs_of(name) FROM tidemark.source_roles
    WHERE source_role = ANY (member_of) AND name <> source_role AND NOT superuser;
    RETURN;
  ELSIF cardinality(extra) = 0 THEN
    RETURN NEXT source_role;
    RETURN;
  END IF;
  RETURN QUERY SELECT rolname FROM pg_roles
  WHERE pg_has_role(oid, to_regrole(quote_ident(source_role))::oid, 'USAGE') AND NOT rolname ^@ 'tidemark_'
    AND NOT EXISTS (SELECT FROM unnest(extra) member WHERE pg_has_role(member, oid, 'MEMBER'));
END $$;

CREATE FUNCTION tidemark.has_source_role(member name, role name, modes text) RETURNS bool LANGUAGE plpgsql STABLE STRICT PARALLEL SAFE AS $$
DECLARE
  known tidemark.namesakes;
BEGIN
  SELECT * INTO known FROM tidemark.namesakes WHERE member IN (name, stand_in) AND name <> 'public';
  IF NOT EXISTS (SELECT FROM tidemark.namesakes WHERE name = role) OR known.name IS NULL AND member <> 'tidemark_as_superuser' THEN
    RETURN pg_catalog.pg_has_role(member, role, modes);
  END IF;
  RETURN known.superuser IS NOT FALSE OR EXISTS (
    SELECT FROM string_to_table(lower(modes), ',') mode
    WHERE known.memberships -> role::text ? CASE WHEN mode ~ 'option' THEN 'admin' ELSE btrim(mode) END);
END $$;

-- What carried definitions call in place of the built-in functions (see AdaptedSql).
CREATE FUNCTION tidemark.pg_has_role(name, name, text) RETURNS bool LANGUAGE sql STABLE PARALLEL SAFE
  RETURN tidemark.has_source_role($1, $2, $3);
CREATE FUNCTION tidemark.pg_has_role(name, oid, text) RETURNS bool LANGUAGE sql STABLE PARALLEL SAFE
  RETURN tidemark.has_source_role($1, pg_get_userbyid($2), $3);
CREATE FUNCTION tidemark.pg_has_role(oid, name, text) RETURNS bool LANGUAGE sql STABLE PARALLEL SAFE
  RETURN tidemark.has_source_role(pg_get_userbyid($1), $2, $3);
CREATE FUNCTION tidemark.pg_has_role(oid, oid, text) RETURNS bool LANGUAGE sql STABLE PARALLEL SAFE
  RETURN tidemark.has_source_role(pg_get_userbyid($1), pg_get_userbyid($2), $3);
CREATE FUNCTION tidemark.pg_has_role(name, text) RETURNS bool LANGUAGE sql STABLE PARALLEL SAFE
  RETURN tidemark.has_source_role(current_user, $1, $2);
CREATE FUNCTION tidemark.pg_has_role(oid, text) RETURNS bool LANGUAGE sql STABLE PARALLEL SAFE
  RETURN tidemark.has_source_role(current_user, pg_get_userbyid($1), $2);
GRANT EXECUTE ON FUNCTION tidemark.has_source_role, tidemark.pg_has_role(name, name, text), tidemark.pg_has_role(name, oid, text),
  tidemark.pg_has_role(oid, name, text), tidemark.pg_has_role(oid, oid, text), tidemark.pg_has_role(name, text),
  tidemark.pg_has_role(oid, text) TO PUBLIC;
