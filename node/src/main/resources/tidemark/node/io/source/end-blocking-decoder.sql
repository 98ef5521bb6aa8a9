-- Ends each session that decodes for Tidemark, is held up, and has another waiting for it. It may hold a snapshot
-- meanwhile, so CREATE INDEX CONCURRENTLY on any table would wait for whatever holds it up. That is a lock (see
-- walsender-wait.sql), or, for the walsender, queues that are full or silent. One that is merely slow goes on, since a new walsender
-- has to send the transaction again. One that has been ended can hang in ClientWrite.
-- The parameters: our slot's name, with which those of the temporary slots begin; whether the queues are so.
SELECT pg_terminate_backend(pid)
FROM (SELECT ?::text, ?::bool) ours(name, throttled), pg_replication_slots, pg_stat_get_activity(active_pid) decoder
WHERE active AND starts_with(slot_name, name)
  AND CASE
    WHEN wait_event_type = 'Lock' OR slot_name = name AND throttled AND wait_event IN ('WalSenderWriteData', 'ClientWrite')
      THEN EXISTS (
        SELECT FROM pg_locks waiter
        WHERE NOT granted AND (wait_event_type = 'Lock' OR waitstart < clock_timestamp() - interval '3 s')
          AND decoder.pid = ANY (pg_blocking_pids(waiter.pid))) END
