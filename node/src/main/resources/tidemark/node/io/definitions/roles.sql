-- The rows of tidemark.source_roles. It does not ask pg_has_role(), whose cache can lack a change that the snapshot has.
WITH RECURSIVE membership(member, role, inherits, sets, administers) AS (
  SELECT member, roleid, coalesce((options -> 'inherit_option')::bool, rolinherit), coalesce((options -> 'set_option')::bool, true), admin_option
  FROM pg_auth_members m JOIN pg_roles r ON r.oid = member, to_jsonb(m) options
  UNION ALL
  SELECT r.oid, 'pg_database_owner'::regrole::oid, rolinherit OR current_setting('server_version_num')::int >= 160000, true, false
  FROM pg_roles r JOIN pg_database ON datdba = r.oid WHERE datname = current_database()
), above(member, is_superuser, role, inherits, sets, administers) AS (
  SELECT oid, rolsuper, unnest(ARRAY[oid, CASE WHEN rolsuper THEN 'pg_database_owner'::regrole::oid END]), true, true, false
  FROM pg_roles WHERE NOT rolname ^@ 'tidemark_as_'
  UNION
  SELECT a.member, is_superuser, m.role, a.inherits AND m.inherits, a.sets AND m.sets, m.administers
  FROM above a JOIN membership m ON m.member = a.role
), named AS NOT MATERIALIZED (
  -- The OID keeps escaped names apart, which may be cut short.
  SELECT oid, CASE WHEN legible = rolname THEN rolname ELSE concat(oid, ' ', legible)::name END AS rolname, rolsuper, rolbypassrls
  FROM pg_roles, LATERAL (SELECT {legible_name}) name(legible)
), held AS (
  SELECT member AS oid, array_agg(rolname ORDER BY role) FILTER (WHERE 'usage' = ANY (modes)) AS inherited,
    jsonb_object_agg(rolname, modes) AS memberships
  FROM (
      SELECT member, role, array_remove(
        ARRAY[
          CASE WHEN bool_or(is_superuser OR inherits) THEN 'usage' END, 'member', CASE WHEN bool_or(is_superuser OR sets) THEN 'set' END,
          CASE WHEN bool_or(is_superuser OR administers) THEN 'admin' END],
        NULL)
      FROM above GROUP BY member, role) each(member, role, modes)
    JOIN named r ON r.oid = role
  GROUP BY member
), setting AS (
  -- Those that change answers, and those that users have made up. DatabaseSettings has the former for the whole database.
  SELECT DISTINCT ON (setrole, name) setrole AS oid, name,
    jsonb_build_object('value', value, 'is_for_all_databases', bool_or(setdatabase = 0) OVER (PARTITION BY setrole, name)) AS fields
  FROM (
      SELECT setrole, setdatabase, lower(split_part(each, '=', 1)), substr(each, strpos(each, '=') + 1)
      FROM pg_db_role_setting, unnest(setconfig) written, LATERAL (SELECT {legible_setting}) legible(each)
      WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
      UNION ALL SELECT 0, NULL, lower(name), setting FROM {files} files WHERE applied) stored(setrole, setdatabase, name, value)
  WHERE CASE WHEN name = ANY ({names}) OR name = 'role' THEN setrole <> 0
    ELSE name = 'plpgsql.variable_conflict'
      OR strpos(name, '.') > 0 AND NOT name ^@ 'tidemark' AND name NOT IN (SELECT lower(name) FROM pg_settings) END
  ORDER BY setrole, name, setdatabase DESC NULLS LAST)
SELECT json_agg(
  json_build_object(
    'name', rolname, 'id', oid, 'server_started', pg_postmaster_start_time(), 'superuser', rolsuper, 'bypasses_row_security', rolbypassrls,
    'member_of', coalesce(inherited, ARRAY[]::name[]), 'memberships', coalesce(memberships, jsonb_build_object()),
    'settings', coalesce(settings, jsonb_build_object()), 'owns', owns)
  ORDER BY oid)::text
FROM (
    SELECT oid, rolname, rolsuper, rolbypassrls, inherited, memberships FROM named JOIN held USING (oid)
    UNION ALL SELECT 0, 'public', false, false, NULL, NULL) role
  LEFT JOIN (SELECT oid, jsonb_object_agg(name, fields) AS settings FROM setting GROUP BY oid) own USING (oid)
  LEFT JOIN ({owners}) owned(oid, owns) USING (oid)
