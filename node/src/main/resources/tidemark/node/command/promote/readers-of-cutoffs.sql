-- The sessions that hold the lock of tidemark.as_of_lsn(). Its key is key_of_pin(0), which may have been dropped by now.
SELECT pid::text FROM pg_locks
WHERE locktype = 'advisory' AND objsubid = 1 AND (classid::int8 << 32 | objid::int8) = -9000000000000000000
  AND database = (SELECT oid FROM pg_database WHERE datname = current_database()) AND pid <> pg_backend_pid()
