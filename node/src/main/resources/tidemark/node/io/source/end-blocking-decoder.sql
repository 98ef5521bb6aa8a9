-- Ends each session that decodes for Tidemark, waits for a lock (see walsender-wait.sql), and has another waiting for
-- it. It may hold a snapshot meanwhile, so CREATE INDEX CONCURRENTLY on any table would wait for whoever has that lock.
-- The parameter is our slot's name, with which those of the temporary slots begin.
SELECT pg_terminate_backend(pid)
FROM pg_replication_slots, pg_stat_get_activity(active_pid) decoder
WHERE active AND starts_with(slot_name, ?)
  AND CASE WHEN wait_event_type = 'Lock' THEN EXISTS (
    SELECT FROM pg_locks waiter WHERE NOT granted AND decoder.pid = ANY (pg_blocking_pids(waiter.pid))) END
