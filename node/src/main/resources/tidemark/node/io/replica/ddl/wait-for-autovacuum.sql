-- Autovacuum cancels itself only for a session that has waited for deadlock_timeout, which is longer than a schema
-- change waits in one attempt. So wait that long for SHARE UPDATE EXCLUSIVE, the lock that autovacuum holds. No reader
-- or worker queues behind that lock.
DECLARE
  held regclass;
BEGIN
  PERFORM set_config('lock_timeout', (setting::int8 + 1000)::text, true) FROM pg_settings
  WHERE name = 'deadlock_timeout';
  FOR held IN
  SELECT c.oid FROM pg_locks l JOIN pg_class c ON c.oid = l.relation
  WHERE l.database = (SELECT oid FROM pg_database WHERE datname = current_database())
    AND mode = 'ShareUpdateExclusiveLock'
    AND relnamespace = 'tidemark_data'::regnamespace AND relkind = 'r'
    AND substring(relname FROM '_(\d+)$') = ANY ({ids})
  LOOP
    EXECUTE format('LOCK ONLY %s IN SHARE UPDATE EXCLUSIVE MODE', held);
  END LOOP;
EXCEPTION WHEN lock_not_available OR undefined_table THEN
  NULL;
END
