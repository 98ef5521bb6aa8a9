-- The statements of others that may be DDL, and so may still call a trigger that has been dropped since they began.
-- Only a privileged role sees which sessions are idle. Autovacuum has no user.
SELECT DISTINCT concat(virtualtransaction, ' ', query_start) FROM pg_locks l JOIN pg_stat_activity a USING (pid)
WHERE pid <> pg_backend_pid() AND datname = current_database() AND usesysid IS NOT NULL
  AND (state ^@ 'idle') IS NOT TRUE AND locktype IN ('relation', 'object') AND granted
  AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock', 'SIReadLock')
