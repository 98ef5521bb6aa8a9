-- The users' sequences that sequences.sql skips, as problems. A promotion does not set those of an extension.
SELECT format('user %I may not read sequence %s on the source', current_user, c.oid::regclass),
  'The promoted sequence could give values that have been given before.',
  format(
    'Run this on the source, and promote again: GRANT USAGE ON SCHEMA %I TO %I; GRANT SELECT ON SEQUENCE %s TO %2$I',
    nspname, current_user, c.oid::regclass)
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE CASE
    WHEN relkind = 'S' AND relpersistence <> 't'
      THEN NOT (has_sequence_privilege(c.oid, 'SELECT') AND has_schema_privilege(relnamespace, 'USAGE')) END
  AND nspname !~ '^tidemark(_[0-9a-f]+_[0-9]+(_notes)?|_data)?$'
  AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid) = (c.tableoid, c.oid) AND deptype = 'e')
ORDER BY 1
