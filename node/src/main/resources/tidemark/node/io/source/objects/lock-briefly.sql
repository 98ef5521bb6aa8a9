-- Locks the table $1 in the mode $2 for Tidemark's own transaction, or raises 55P03. Users' statements queue behind a
-- wait for a lock, so waiting is the last resort and is short. The caller holds no other table meanwhile, or a user's
-- transaction could deadlock with it.
DECLARE
  lock text := format('LOCK ONLY %s IN %s MODE', $1::regclass, $2);
BEGIN
  PERFORM {name}.hold_secret();
  FOR attempt IN 1..10 LOOP
    BEGIN
      EXECUTE lock || ' NOWAIT';
      RETURN;
    EXCEPTION WHEN lock_not_available THEN
      PERFORM pg_sleep(0.005);
    END;
  END LOOP;
  IF EXISTS (
    SELECT FROM pg_locks JOIN pg_stat_activity USING (pid)
    WHERE relation = $1 AND datid = database AND usesysid IS NULL) THEN
    BEGIN
      -- Autovacuum cancels itself only for a session that has waited for deadlock_timeout.
      PERFORM set_config('lock_timeout', '5s', true);
      EXECUTE format('LOCK ONLY %s IN SHARE UPDATE EXCLUSIVE MODE', $1::regclass);
      RAISE SQLSTATE 'TM000';
    EXCEPTION WHEN SQLSTATE 'TM000' THEN
      NULL;
    END;
  END IF;
  -- A transaction that is idle or old would outlast the wait, and those behind it would have waited for nothing.
  IF EXISTS (
    SELECT FROM pg_locks l LEFT JOIN pg_stat_activity a USING (pid)
    WHERE relation = $1 AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
      AND pid IS DISTINCT FROM pg_backend_pid()
      AND ($2 = 'ACCESS EXCLUSIVE' OR mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock'))
      AND (pid IS NULL OR xact_start < clock_timestamp() - interval '200 ms')) THEN
    lock := lock || ' NOWAIT';
  END IF;
  PERFORM set_config('lock_timeout', '200ms', true);
  EXECUTE lock;
END
