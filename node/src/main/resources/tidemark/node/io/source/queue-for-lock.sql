-- Locks a table until the end of the transaction, if it can be read. It holds no other lock while it waits, but its
-- snapshot delays CREATE INDEX CONCURRENTLY.
DO $$
DECLARE
  usual text := current_setting('lock_timeout');
  wanted regclass := (
    SELECT oid FROM pg_class
    WHERE oid = %s::oid AND relkind = 'r' AND has_table_privilege(oid, 'SELECT')
      AND has_schema_privilege(relnamespace, 'USAGE'));
BEGIN
  IF wanted IS NOT NULL THEN
    SET LOCAL lock_timeout = %d;
    EXECUTE 'LOCK ONLY ' || wanted::text || ' IN ACCESS SHARE MODE';
    PERFORM set_config('lock_timeout', usual, true);
  END IF;
EXCEPTION WHEN lock_not_available THEN
  RAISE lock_not_available USING MESSAGE = 'the table is locked nearly all the time';
END $$
