-- The transactions that hold no lock that DDL would have taken. Renaming a schema takes none, but marks its row.
-- NOTIFY locks "database 0" and lo_unlink its large object, and neither can change a table.
WITH locks AS MATERIALIZED (
  SELECT locktype, transactionid, virtualtransaction, mode FROM pg_lock_status()
  WHERE locktype <> 'object' OR NOT (classid = 'pg_database'::regclass AND objid = 0 OR classid = 'pg_largeobject'::regclass))
SELECT transactionid::text::int8::bit(32)::int4 FROM locks
WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock'
  AND virtualtransaction NOT IN (
    SELECT virtualtransaction FROM locks
    WHERE locktype IN ('relation', 'object')
      AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock', 'SIReadLock'))
  AND NOT EXISTS (SELECT FROM pg_namespace WHERE age(xmax) BETWEEN -100000000 AND age(transactionid))
