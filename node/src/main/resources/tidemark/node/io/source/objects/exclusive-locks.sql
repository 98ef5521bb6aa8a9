-- The relations that this session has locked exclusively.
SELECT relation FROM pg_lock_status()
WHERE pid = pg_backend_pid() AND locktype = 'relation' AND mode = 'AccessExclusiveLock'
