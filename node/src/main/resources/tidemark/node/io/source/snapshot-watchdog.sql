-- Runs in the session that holds an exported snapshot, for as long as the session {heartbeat} exists. See
-- SnapshotWatchdog. It calls functions and not system views, since it would keep its locks on those.
DO $watchdog$
DECLARE
  silence interval;
  readers int[];
  culprits int[];
BEGIN
  LOOP
    PERFORM pg_sleep(0.1), pg_stat_clear_snapshot();
    SELECT CASE WHEN state = 'idle' THEN clock_timestamp() - state_change ELSE '0' END INTO silence
    FROM pg_stat_get_activity({heartbeat});
    EXIT WHEN NOT FOUND;

    WITH locks AS MATERIALIZED (SELECT * FROM pg_lock_status()), own AS (
      SELECT pid FROM locks
      WHERE locktype = 'advisory' AND (classid, objid, objsubid) = ({reader_lock}, pg_backend_pid()::oid, 2)
        -- Anyone can take such a lock.
        AND (SELECT usesysid FROM pg_stat_get_activity(locks.pid)) = (
          SELECT usesysid FROM pg_stat_get_activity(pg_backend_pid()))
    )
    SELECT ARRAY(TABLE own),
      ARRAY(
        SELECT DISTINCT holder.pid
        FROM locks holder
        JOIN locks waiter ON holder.granted AND NOT waiter.granted
          AND (holder.locktype, holder.database, holder.relation, holder.virtualxid)
            IS NOT DISTINCT FROM (waiter.locktype, waiter.database, waiter.relation, waiter.virtualxid)
        WHERE holder.pid IN (TABLE own UNION ALL SELECT pg_backend_pid())
          -- A table's lock can be given up at little cost. The snapshot is given up only if nobody is reading it.
          AND CASE
            WHEN waiter.locktype = 'relation' THEN waiter.waitstart < clock_timestamp() - interval '200 ms'
            ELSE silence > '1 s' END
          AND CASE WHEN waiter.pid <> holder.pid THEN holder.pid = ANY (pg_blocking_pids(waiter.pid)) END)
    INTO readers, culprits;
    EXIT WHEN pg_backend_pid() = ANY (culprits);
    PERFORM pg_terminate_backend(pid) FROM unnest(culprits) pid;
  END LOOP;

  -- After an orderly end, the readers are gone or idle. A session whose socket is full may have to be told twice.
  FOR attempt IN 1..2 LOOP
    PERFORM pg_terminate_backend(pid, 100) FROM pg_stat_get_activity(NULL)
    WHERE pid = ANY (readers) AND state <> 'idle';
    PERFORM pg_stat_clear_snapshot();
  END LOOP;
END $watchdog$;
ROLLBACK
