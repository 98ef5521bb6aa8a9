-- A decoder keeps its snapshot until capture has taken its whole stretch, so CREATE INDEX CONCURRENTLY would wait for as
-- long as capture is throttled or frozen. This ends one that waits for capture while another session waits for it. It
-- runs on the source until the decoders are gone, and keeps no snapshot itself.
DO $$ BEGIN
  WHILE EXISTS (SELECT FROM pg_replication_slots WHERE starts_with(slot_name, '{prefix}')) LOOP
    PERFORM pg_terminate_backend(pid)
    FROM pg_replication_slots, pg_stat_get_activity(active_pid) decoder
    WHERE active AND starts_with(slot_name, '{prefix}')
      AND CASE WHEN wait_event = 'ClientWrite' THEN EXISTS (
        SELECT FROM pg_locks waiter WHERE NOT granted AND decoder.pid = ANY (pg_blocking_pids(waiter.pid))) END;
    COMMIT;
    PERFORM pg_sleep(0.5);
    COMMIT;
  END LOOP;
END $$
