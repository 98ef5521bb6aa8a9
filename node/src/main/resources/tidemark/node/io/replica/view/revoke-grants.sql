-- Statements that take back all that has been granted on a view, or if the last parameter is false, on some of its
-- columns.
SELECT DISTINCT format(
  'REVOKE ALL%s ON %s FROM %s CASCADE', ' (' || quote_ident(attname) || ')', view,
  CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
FROM (SELECT to_regclass(?), ?::text[], ?::bool) given(view, columns, whole) JOIN pg_class c ON c.oid = view,
  LATERAL (
    SELECT NULL::name, relacl WHERE whole
    UNION ALL
    SELECT attname, attacl FROM pg_attribute
    WHERE attrelid = view AND (whole OR attname = ANY (columns))) lists(attname, list),
  aclexplode(list)
WHERE grantee <> relowner AND tidemark.is_replicated_view(view)
