-- The grants for reading that did not come from the source, or with the installation.
SELECT key, name, "column", role, privilege_type, bool_or(is_grantable)
FROM objects, aclexplode(acl) entry, LATERAL (SELECT CASE grantee WHEN 0 THEN 'public' ELSE pg_get_userbyid(grantee) END) r(role)
WHERE grantee <> owner AND privilege_type IN ('SELECT', 'EXECUTE', 'USAGE') AND role !~ '^tidemark_(views$|as_)'
  AND NOT (grantee = 0 AND key ^@ 'tidemark.')
  AND NOT EXISTS (SELECT FROM tidemark_data.grantees(granted) given WHERE given.grantee = entry.grantee)
GROUP BY 1, 2, 3, 4, 5
