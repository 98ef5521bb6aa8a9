-- What a role that is no superuser lacks. The parameter is the schema of its delegation.
SELECT format('user %I is not a superuser on the source, and has not been granted what it needs', current_user),
       string_agg(DISTINCT lack, ' '),
       'Have a superuser run the SQL that "tidemark grants" prints, given the same source, "include" and "exclude".'
FROM (
  SELECT 'It may not replicate.' FROM pg_roles WHERE rolname = current_user AND NOT rolreplication
  UNION ALL
  SELECT 'It cannot install the event trigger that notices schema changes.'
  WHERE NOT EXISTS (SELECT FROM pg_namespace WHERE nspname = ? AND has_schema_privilege(oid, 'USAGE'))
  UNION ALL
  (SELECT format('It may not read %I.%I.', t.nspname, t.relname) FROM ({tables}) t
   WHERE NOT (has_table_privilege(t.oid, 'SELECT') AND has_schema_privilege(t.nspname, 'USAGE')) LIMIT 3)
) lacks(lack)
HAVING count(*) > 0
UNION ALL
SELECT format('row security hides rows of %I.%I from user %I', t.nspname, t.relname, current_user), '',
       format('Run: ALTER ROLE %I BYPASSRLS;', current_user)
FROM ({tables}) t WHERE row_security_active(t.oid)
