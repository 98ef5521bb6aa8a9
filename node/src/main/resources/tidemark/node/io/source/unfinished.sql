-- Where the WAL ends; then the next transaction id, and how far before it the oldest unfinished transaction is. One that
-- has committed keeps the lock on its id until it is visible and has sent its invalidations.
SELECT pg_current_wal_flush_lsn()::text,
  (SELECT last::text::int8 + age(last::xid) FROM pg_snapshot_xmax(pg_current_snapshot()) last),
  (SELECT greatest(max(age(transactionid)), 0) FROM pg_lock_status() WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock')
