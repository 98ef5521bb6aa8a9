-- The transactions that have locked a table's storage, except those that end or give way by themselves: the workers'
-- batches, the IndexBuilder, and autovacuum.
SELECT DISTINCT l.virtualtransaction
FROM pg_locks l JOIN pg_class c ON c.oid = l.relation LEFT JOIN pg_stat_activity a USING (pid)
WHERE l.database = (SELECT oid FROM pg_database WHERE datname = current_database()) AND l.granted
  AND c.relnamespace = 'tidemark_data'::regnamespace AND c.relkind IN ('r', 'p', 'v')
  AND substring(c.relname FROM '_(\d+)$') = ?
  AND (l.pid IS NULL OR a.usename IS NOT NULL)
  AND (a.usename = session_user AND a.application_name ~ '^tidemark (apply |index$)') IS NOT TRUE
