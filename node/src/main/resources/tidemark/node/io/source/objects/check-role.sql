-- What this role lacks. The parameters: whether it may replicate, whether it may create event triggers, and the schema
-- of its delegation, if it has one. The installer is the role that will own Tidemark's objects on the source; NULL if
-- there is none.
WITH given(replicates, creates_triggers, delegation) AS (SELECT ?::bool, ?::bool, ?::name), rights AS (
  SELECT replicates,
    coalesce(
      (SELECT nspowner FROM pg_namespace WHERE nspname = delegation),
      (SELECT oid FROM pg_roles WHERE rolname = current_user AND creates_triggers)) AS installer
  FROM given
),
replicated AS ({tables})
SELECT format('user %I is not a superuser on the source, and has not been granted what it needs', current_user),
  string_agg(DISTINCT lack, ' '),
  'Have a superuser, or the administrator of a hosted service, run the SQL that "tidemark grants" prints,'
    || ' given the same source, "include" and "exclude".'
FROM (
  SELECT 'The role lacks the REPLICATION attribute.' FROM rights WHERE NOT replicates
  UNION ALL
  SELECT 'The role cannot install the event trigger that detects schema changes.' FROM rights WHERE installer IS NULL
  UNION ALL (
    SELECT format('The role may not read %I.%I.', t.nspname, t.relname)
    FROM rights, replicated t JOIN pg_class c ON c.oid = t.oid JOIN pg_namespace n ON n.oid = relnamespace
    -- A sync obtains what the installer can grant; see grant_reading.
    WHERE (
      (has_table_privilege(t.oid, 'SELECT') OR pg_has_role(installer, relowner, 'USAGE'))
        AND (has_schema_privilege(n.oid, 'USAGE') OR pg_has_role(installer, nspowner, 'USAGE'))) IS NOT TRUE
    LIMIT 3)) lacks(lack)
HAVING count(*) > 0
UNION ALL
SELECT format('user %s may not create a schema or a publication on the source', installer::regrole), '',
  format('Run: GRANT CREATE ON DATABASE %I TO %s;', current_database(), installer::regrole)
FROM rights WHERE NOT has_database_privilege(installer, current_database(), 'CREATE')
UNION ALL
SELECT format('user %s may not publish the tables of %s', installer::regrole, c.relowner::regrole),
  format(
    'Only the owner of a table, or a member of the owner, can publish it. One such table is %s.', min(c.oid)::regclass),
  format('Run: GRANT %s TO %s;', c.relowner::regrole, installer::regrole)
FROM rights, replicated t JOIN pg_class c ON c.oid = t.oid
WHERE NOT pg_has_role(installer, c.relowner, 'USAGE') GROUP BY installer, c.relowner
UNION ALL
SELECT format('row security hides rows of %I.%I from user %I', t.nspname, t.relname, current_user), '',
  format('Run: ALTER ROLE %I BYPASSRLS;', current_user)
FROM replicated t WHERE row_security_active(t.oid)
