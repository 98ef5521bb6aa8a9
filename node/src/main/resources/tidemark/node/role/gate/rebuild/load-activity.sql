-- What the sessions that fill this database are doing: whether one is in a statement that only the server can end,
-- whether one computes where PostgreSQL counts no progress (a sort), whether one waits for nothing that PostgreSQL knows of,
-- and a text that changes with any other progress.
SELECT coalesce(bool_or(state = 'active' AND wait_event_type IS DISTINCT FROM 'Client'), false),
  coalesce(bool_or(wait_event IS NULL AND coalesce(i.phase, z.phase) ~ 'sorting|computing'), false),
  coalesce(bool_or(state = 'active' AND wait_event IS NULL), false),
  coalesce(string_agg(
    concat_ws(' ', pid, state_change, wait_event, c.bytes_processed, i, z, l.locks), ',' ORDER BY pid), '')
FROM pg_stat_activity a
  LEFT JOIN pg_stat_progress_copy c USING (pid)
  LEFT JOIN pg_stat_progress_create_index i USING (pid)
  LEFT JOIN pg_stat_progress_analyze z USING (pid)
  LEFT JOIN (SELECT pid, count(*) AS locks FROM pg_locks GROUP BY pid) l USING (pid)
WHERE a.datname = current_database() AND usename = session_user
  AND application_name IN ('tidemark setup', 'tidemark load', 'tidemark close')
