-- The sessions that block the given pid, except Tidemark's other apply connections, which release their locks soon.
SELECT CASE pid
  WHEN 0 THEN 'a prepared transaction'
  ELSE 'pid ' || pid
    || coalesce(' (' || nullif(concat_ws(', ', nullif(application_name, ''), 'user ' || usename), '') || ')', '') END
FROM (SELECT DISTINCT unnest(pg_blocking_pids(?))) holders(pid) LEFT JOIN pg_stat_activity USING (pid)
WHERE application_name IS DISTINCT FROM (SELECT application_name FROM pg_stat_activity WHERE pid = ?)
ORDER BY xact_start, pid LIMIT 5
