-- Statements that let the same roles make cut-offs on the new primary, once Tidemark has been installed there.
SELECT format('DO %L', format('BEGIN %s; EXCEPTION WHEN undefined_object THEN END',
  format('GRANT %s ON %s TO %s', privilege_type, name, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)))
FROM (
  SELECT 'SCHEMA ' || nspname, nspacl FROM pg_namespace WHERE nspname = 'tidemark_cutoff'
  UNION ALL SELECT 'FUNCTION ' || oid::regprocedure, proacl FROM pg_proc
  WHERE pronamespace = to_regnamespace('tidemark_cutoff')) objects(name, acl), aclexplode(acl)
WHERE grantee <> grantor
