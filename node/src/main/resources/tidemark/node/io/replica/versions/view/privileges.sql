-- Statements that give a new view the privileges that have been granted on an old one. The two arrays give the columns
-- that both have, by their old and their new names. A user's view under the old name passes nothing on.
SELECT format(
  'GRANT %s%s ON %s TO %s%s', privilege_type, ' (' || quote_ident(attname) || ')', new_view,
  CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END,
  CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END)
FROM (SELECT ?::text, ?::text[], ?::text[], to_regclass(?)) given(new_view, old_names, new_names, old_view),
  LATERAL (
    SELECT NULL::text, relacl FROM pg_class WHERE oid = old_view
    UNION ALL
    SELECT new_name, attacl FROM unnest(old_names, new_names) columns(old_name, new_name)
    JOIN pg_attribute ON attrelid = old_view AND attname = old_name::name AND new_name IS NOT NULL) lists(attname, list),
  aclexplode(list)
WHERE tidemark.has_trusted_owner(old_view)
  AND NOT (grantee = 0 AND attname IS NOT NULL AND EXISTS (SELECT FROM tidemark_data.opened WHERE view = old_view))
