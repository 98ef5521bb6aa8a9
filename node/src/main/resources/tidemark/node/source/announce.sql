-- Writes a notice of kind $1 into the log. It begins with the number of the present savepoint, which is
-- the highest transaction id that this backend has locked. The first message makes sure that there is one.
BEGIN
  PERFORM pg_logical_emit_message(true, '{name}', '');
  RETURN pg_logical_emit_message(true, {name}.signature(), convert_to(format('%s %s %s',
    (SELECT max((transactionid::text::int8 - pg_current_xact_id()::text::int8) & 4294967295) FROM pg_locks
     WHERE pid = pg_backend_pid() AND locktype = 'transactionid' AND mode = 'ExclusiveLock'), $1, $2), 'UTF8'));
END
