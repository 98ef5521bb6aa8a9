-- Whether someone waits for the transaction of one of these pids to end, as CREATE INDEX CONCURRENTLY does.
SELECT EXISTS (
  SELECT FROM pg_locks waiter JOIN pg_locks holder USING (locktype, virtualxid)
  WHERE locktype = 'virtualxid' AND NOT waiter.granted AND holder.granted AND holder.pid = ANY (?))
