-- The transactions that may have written to these tables. A prepared one has no pid.
SELECT relation::int4, virtualtransaction, coalesce(pid, 0) FROM pg_locks
WHERE locktype = 'relation' AND granted AND relation::int4 = ANY (?)
  AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
  AND mode IN ('RowExclusiveLock', 'ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock')
