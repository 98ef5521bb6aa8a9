-- Grants to read, call or use an object, as JSON. They are compared with the catalog as it is, and by the grantee's OID,
-- since a role can be renamed, or dropped and made again.

-- A grant on the whole object has an empty column. A restore gives roles other OIDs, and that table too.
CREATE FUNCTION tidemark_data.grant_to(grantee oid, column_name text) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN jsonb_build_object(
    'role', CASE grantee WHEN 0 THEN 'public' ELSE pg_get_userbyid(grantee) END, 'column', column_name,
    'id', grantee, 'beside', 'tidemark_data.followed'::regclass::oid);
END $$;

-- Without the roles that have been dropped. The name counts only after a restore or an upgrade.
CREATE FUNCTION tidemark_data.grantees(grants jsonb) RETURNS TABLE (grantee oid, column_name text) LANGUAGE plpgsql STABLE ROWS 5 AS $$
BEGIN
  RETURN QUERY SELECT DISTINCT here, "column"
  FROM jsonb_to_recordset(grants) given(role name, "column" text, id oid, beside oid),
    LATERAL (
      SELECT CASE WHEN role = 'public' THEN 0 WHEN beside = 'tidemark_data.followed'::regclass THEN id
        ELSE to_regrole(quote_ident(role))::oid END) resolved(here)
  WHERE here = 0 OR here::regrole::text <> here::text;
END $$;

-- All but the owner's.
CREATE FUNCTION tidemark_data.grants_on(kind text, id oid) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  RETURN (
    SELECT coalesce(jsonb_agg(tidemark_data.grant_to(grantee, part)), '[]')
    FROM (
        SELECT relacl, '', relowner FROM pg_class WHERE oid = id AND kind IN ('TABLE', 'VIEW')
        UNION ALL SELECT attacl, attname::text, NULL FROM pg_attribute WHERE attrelid = id AND kind IN ('TABLE', 'VIEW')
        UNION ALL SELECT coalesce(proacl, acldefault('f', proowner)), '', proowner FROM pg_proc WHERE oid = id AND kind = 'ROUTINE'
        UNION ALL SELECT nspacl, '', nspowner FROM pg_namespace WHERE oid = id AND kind = 'SCHEMA'
      ) lists(acl, part, owner), aclexplode(acl)
    WHERE privilege_type IN ('SELECT', 'EXECUTE', 'USAGE') AND grantee IS DISTINCT FROM owner);
END $$;

CREATE FUNCTION tidemark_data.grants_except(grants jsonb, others jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (
    SELECT coalesce(jsonb_agg(tidemark_data.grant_to(grantee, column_name)), '[]')
    FROM (SELECT * FROM tidemark_data.grantees(grants) EXCEPT SELECT * FROM tidemark_data.grantees(others)) rest);
END $$;

-- Makes an object's access list have none of the old grants but those among the new ones, and all of these. It writes only
-- what differs: a user's GRANT fails beside any other change of the same catalog row.
CREATE FUNCTION tidemark_data.change_grants(kind text, id oid, old jsonb, new jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  target record;
  script text;
BEGIN
  SELECT * INTO target FROM (
    SELECT 'EXECUTE' AS privilege, 'ROUTINE ' || id::regprocedure AS name, proowner AS owner, pronamespace AS space
    FROM pg_proc WHERE oid = id AND kind = 'ROUTINE'
    UNION ALL SELECT 'USAGE', 'SCHEMA ' || id::regnamespace, nspowner, NULL FROM pg_namespace WHERE oid = id AND kind = 'SCHEMA'
    UNION ALL SELECT 'SELECT', id::regclass::text, relowner, relnamespace FROM pg_class WHERE oid = id AND kind IN ('TABLE', 'VIEW')
  ) objects;
  IF NOT FOUND THEN
    RETURN;
  END IF;
  WITH present AS (
    SELECT * FROM tidemark_data.grantees(tidemark_data.grants_on(kind, id))
  ), wanted AS (
    SELECT * FROM tidemark_data.grantees(new)
    WHERE column_name = '' OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = id AND attname = column_name::name)
  ), revoked AS (
    -- A column may have another name by now.
    SELECT * FROM (TABLE present EXCEPT TABLE wanted) unwanted
    WHERE EXISTS (
      SELECT FROM tidemark_data.grantees(tidemark_data.grants_except(old, new)) lost
      WHERE lost.grantee = unwanted.grantee AND (lost.column_name = '' OR unwanted.column_name <> ''))
  ), steps(step, statement, grantee, column_name) AS (
    SELECT 1, 'REVOKE %s%s ON %s FROM %s CASCADE', * FROM revoked
    UNION ALL
    -- To revoke the whole also revokes the columns, and what a grantee has passed on.
    SELECT 2, 'GRANT %s%s ON %s TO %s', * FROM wanted WHERE EXISTS (TABLE revoked) OR (grantee, column_name) NOT IN (TABLE present))
  SELECT string_agg(
    format(
      statement, target.privilege, ' (' || quote_ident(nullif(column_name, '')) || ')', target.name,
      CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END),
    ';' ORDER BY step)
  INTO script FROM steps WHERE grantee <> target.owner;
  IF script IS NOT NULL AND kind = 'SCHEMA' THEN
    EXECUTE script;
  ELSIF script IS NOT NULL THEN
    PERFORM tidemark_data.in_same_schema((SELECT nspname FROM pg_namespace WHERE oid = target.space), script);
  END IF;
END $$;

-- Gives an object these grants and no others.
CREATE FUNCTION tidemark_data.set_grants(kind text, id oid, grants jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM tidemark_data.change_grants(kind, id, tidemark_data.grants_on(kind, id), grants);
END $$;

-- Gives the former views that lead to this one its grants. former_definition() has put the numbers of their columns in their text.
CREATE FUNCTION tidemark_data.grant_formers(successor oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  former oid;
  numbers int2[];
BEGIN
  FOR former IN
    SELECT dependent FROM tidemark_data.users_of('VIEW', successor) dependent
    WHERE (SELECT relnamespace FROM pg_class WHERE oid = dependent) = to_regnamespace('tidemark_retired_views')
  LOOP
    numbers := substring(pg_get_viewdef(former) FROM '''([^'']*)''::smallint\[\]\) AS "?still_permitted"?\);$');
    CONTINUE WHEN numbers IS NULL;
    PERFORM tidemark_data.set_grants('VIEW', former, jsonb_agg(tidemark_data.grant_to(grantee, name)))
    FROM (
      SELECT grantee, CASE column_name WHEN '' THEN '' ELSE (
          SELECT old.attname::text FROM pg_attribute old JOIN pg_attribute new ON new.attnum = numbers[old.attnum]
          WHERE (old.attrelid, new.attrelid, new.attname) = (former, successor, column_name::name) LIMIT 1) END
      FROM tidemark_data.grantees(tidemark_data.grants_on('VIEW', successor))
      UNION ALL SELECT relowner, '' FROM pg_class WHERE oid = successor) given(grantee, name)
    WHERE name IS NOT NULL;
  END LOOP;
END $$;
