-- The lock that a session which decodes for Tidemark is waiting for, if any. Decoding a value opens the relation behind
-- its composite type. The parameter is the start of our slot's name; the sessions that decode a backlog have temporary
-- slots.
SELECT format(
    'the walsender (pid %s) is waiting for a lock on %s, behind %s', pid,
    coalesce(
      (SELECT min(relation::regclass::text) FROM pg_locks l WHERE l.pid = waiter.pid AND NOT granted), 'a relation'),
    string_agg(CASE WHEN blocker = 0 THEN 'a prepared transaction' ELSE 'pid ' || blocker END, ', ')),
  'That transaction has altered or locked a type or table whose values are still to be decoded.',
  'Commit it or roll it back, or '
    || coalesce(
      'run: SELECT ' || string_agg(format('pg_terminate_backend(%s)', blocker), ', ') FILTER (WHERE blocker <> 0)
        || ';',
      'look it up in pg_prepared_xacts.')
FROM (
    SELECT pid FROM pg_replication_slots, pg_stat_get_activity(active_pid)
    WHERE active AND database = current_database()
      AND (starts_with(slot_name, ?) OR temporary AND application_name ^@ 'tidemark ')
      AND wait_event_type = 'Lock' AND wait_event = 'relation' LIMIT 1) waiter,
  LATERAL (SELECT DISTINCT unnest(pg_blocking_pids(pid))) blockers(blocker)
GROUP BY pid
