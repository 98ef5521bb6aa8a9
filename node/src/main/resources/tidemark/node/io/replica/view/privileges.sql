-- Statements that give a new view, with these columns, the privileges that have been granted on an old one.
SELECT format(
  'GRANT %s%s ON %s TO %s%s', privilege_type, ' (' || quote_ident(attname) || ')', new_view,
  CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END,
  CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END)
FROM (SELECT ?::text, ?::text[], to_regclass(?)) given(new_view, new_columns, old_view),
  LATERAL (
    SELECT NULL::name, relacl FROM pg_class WHERE oid = old_view
    UNION ALL
    SELECT attname, attacl FROM pg_attribute
    WHERE attrelid = old_view AND attname = ANY (new_columns)) lists(attname, list),
  aclexplode(list)
