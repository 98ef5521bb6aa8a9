-- The rows of tidemark.source_roles. Whether a membership passes privileges on is left to the server.
WITH RECURSIVE above(member, role) AS (
  SELECT oid, unnest(ARRAY[oid, 'pg_database_owner'::regrole::oid]) FROM pg_roles WHERE NOT rolname ^@ 'tidemark_as_'
  UNION
  SELECT above.member, roleid FROM above JOIN pg_auth_members m ON m.member = role)
SELECT json_agg(
  json_build_object('name', rolname, 'superuser', rolsuper, 'bypasses_row_security', rolbypassrls, 'member_of', roles)
  ORDER BY oid)::text
FROM pg_roles
  JOIN (
    SELECT member, array_agg(pg_get_userbyid(role) ORDER BY role) FROM above WHERE pg_has_role(member, role, 'USAGE')
    GROUP BY member) inherited(oid, roles) USING (oid)
