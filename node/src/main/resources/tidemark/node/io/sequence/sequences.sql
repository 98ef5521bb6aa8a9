-- The sequences that we may read. A change of owner or a restart locks a sequence, and reading it would wait.
SELECT c.oid::int4, c.oid::regclass::text, relfilenode::int8,
  pg_has_role(relowner, current_user, 'USAGE')
    AND pg_has_role(
      CASE nspowner WHEN 'pg_database_owner'::regrole THEN datdba ELSE nspowner END, current_user, 'USAGE'),
  c.oid IN (
    SELECT relation FROM pg_locks
    WHERE database = d.oid AND relation IS NOT NULL AND mode IN ('ShareRowExclusiveLock', 'AccessExclusiveLock'))
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_database d ON datname = current_database()
WHERE CASE
  WHEN relkind = 'S' AND relpersistence <> 't' AND nspname !~ '^tidemark_[0-9a-f]{12}_[0-9]+_notes$'
    THEN has_sequence_privilege(c.oid, 'SELECT') AND has_schema_privilege(relnamespace, 'USAGE') END
