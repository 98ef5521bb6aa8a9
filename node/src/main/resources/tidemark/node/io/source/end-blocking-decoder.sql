-- Ends each session that decodes for Tidemark, is held up, and has another waiting for it. It may hold a snapshot
-- meanwhile, so CREATE INDEX CONCURRENTLY on any table would wait for whatever holds it up. That is a lock (see
-- walsender-wait.sql), or, for the walsender, a capture that does not take its transaction. The latter is usual for a
-- moment, and a new walsender has to decode the transaction again. One that has been ended can hang in ClientWrite.
-- The parameter is our slot's name, with which those of the temporary slots begin.
SELECT pg_terminate_backend(pid)
FROM (SELECT ?::text) ours(name), pg_replication_slots, pg_stat_get_activity(active_pid) decoder
WHERE active AND starts_with(slot_name, name)
  AND CASE
    WHEN wait_event_type = 'Lock' OR slot_name = name AND wait_event IN ('WalSenderWriteData', 'ClientWrite')
      THEN EXISTS (
        SELECT FROM pg_locks waiter
        WHERE NOT granted AND (wait_event_type = 'Lock' OR waitstart < clock_timestamp() - interval '3 s')
          AND decoder.pid = ANY (pg_blocking_pids(waiter.pid))) END
