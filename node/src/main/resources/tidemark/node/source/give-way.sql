-- Ends those of our sessions, given by pid, that have kept someone waiting for a table for two seconds.
SELECT pg_terminate_backend(pid) FROM pg_stat_activity
WHERE pid = ANY (?) AND application_name = 'tidemark copy' AND pid IN (
  SELECT unnest(pg_blocking_pids(waiter.pid)) FROM pg_locks waiter
  WHERE NOT granted AND locktype = 'relation' AND waitstart < clock_timestamp() - interval '2 s')
