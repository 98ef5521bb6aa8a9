-- Ends whoever has a lock on the storage of the tables with these ids, or on these views, if we may.
SELECT pid::text FROM (
  SELECT DISTINCT l.pid
  FROM pg_locks l JOIN pg_class c ON c.oid = l.relation JOIN pg_stat_activity a USING (pid) JOIN pg_roles r ON r.oid = a.usesysid
  WHERE l.granted AND a.datname = current_database() AND l.database = a.datid AND l.pid <> pg_backend_pid()
    AND (c.relnamespace = 'tidemark_data'::regnamespace AND substring(c.relname FROM '_(\d+)$') = ANY (?)
         OR c.oid IN (SELECT to_regclass(unnest(?::text[]))))
    AND (current_setting('is_superuser')::bool
         OR NOT r.rolsuper AND (pg_has_role(r.oid, 'USAGE') OR pg_has_role('pg_signal_backend', 'USAGE')))
  OFFSET 0) blockers
WHERE pg_terminate_backend(pid)
