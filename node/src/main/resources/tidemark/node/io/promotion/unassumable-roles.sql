-- Lists those of the given roles that have fewer rights than we do, and that we cannot act as. The placeholder at the
-- end decides for a role that does not exist here, since we may be able to create it.
SELECT string_agg(quote_ident(author), ', ' ORDER BY author)
FROM ({authors}) authors(author) LEFT JOIN pg_roles r ON rolname = author
WHERE NOT coalesce(
  pg_has_role(r.oid, current_user, 'USAGE')
    OR pg_has_role(r.oid, 'USAGE')
      AND pg_has_role(
        r.oid, CASE WHEN current_setting('server_version_num')::int >= 160000 THEN 'SET' ELSE 'MEMBER' END),
  {if_missing})
