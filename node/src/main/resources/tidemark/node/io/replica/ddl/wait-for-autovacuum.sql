-- Autovacuum cancels itself only for a session that has waited for deadlock_timeout, which is longer than a schema
-- change waits in one attempt. So wait that long for SHARE UPDATE EXCLUSIVE, the lock that autovacuum holds. No reader
-- or worker queues behind that lock. Our own IndexBuilder holds it too, and never gives way by itself. It is ended, and
-- begins again after the schema change.
DECLARE
  held regclass;
  holder int;
BEGIN
  PERFORM set_config('lock_timeout', (setting::int8 + 1000)::text, true) FROM pg_settings
  WHERE name = 'deadlock_timeout';
  FOR held, holder IN
  SELECT c.oid, l.pid FROM pg_locks l JOIN pg_class c ON c.oid = l.relation
  WHERE l.database = (SELECT oid FROM pg_database WHERE datname = current_database())
    AND mode = 'ShareUpdateExclusiveLock'
    AND relnamespace = 'tidemark_data'::regnamespace AND relkind = 'r'
    AND substring(relname FROM '_(\d+)$') = ANY ({ids})
  LOOP
    PERFORM pg_terminate_backend(pid) FROM pg_stat_activity
    WHERE pid = holder AND usename = session_user AND application_name = 'tidemark index';
    EXECUTE format('LOCK ONLY %s IN SHARE UPDATE EXCLUSIVE MODE', held);
  END LOOP;
EXCEPTION WHEN lock_not_available OR undefined_table THEN
  NULL;
END
