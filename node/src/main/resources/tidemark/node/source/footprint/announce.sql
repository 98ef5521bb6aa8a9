-- Writes a notice of kind $1 into the log. It begins with the number of the present savepoint, which is
-- the highest transaction id that this backend has locked. The first message makes sure that there is one.
-- Its prefix signs it for this transaction alone, as Seal expects, since others may read the log too.
DECLARE
  secret bytea := convert_to({name}.secret(), 'UTF8');
  xid int8;
  notice bytea;
BEGIN
  PERFORM pg_logical_emit_message(true, '{name}', '');
  xid := pg_current_xact_id()::text::int8;
  notice := convert_to(format('%s %s %s',
    (SELECT max((transactionid::text::int8 - xid) & 4294967295) FROM pg_locks
     WHERE pid = pg_backend_pid() AND locktype = 'transactionid' AND mode = 'ExclusiveLock'), $1, $2), 'UTF8');
  RETURN pg_logical_emit_message(true,
    '{name}_' || encode(sha256(secret || sha256(secret || int8send(xid & 4294967295) || notice)), 'hex'), notice);
END
