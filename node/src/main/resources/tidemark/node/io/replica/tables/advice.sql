-- The server settings that real tables work without, but badly, each as message, detail and hint.
SELECT message, detail, hint
FROM (
  VALUES (
    current_setting('max_worker_processes')::int < 24, 'the replica has few background workers for writing its tables',
    format('max_worker_processes is %s. Tidemark uses those that are free, and parallel queries compete for them.',
      current_setting('max_worker_processes')),
    'For a busy source, run: ALTER SYSTEM SET max_worker_processes = 40; and restart the server.'),
  (current_setting('max_connections')::int < 40, 'the replica has few connections for its readers',
    format('max_connections is %s. Real tables take about 18, and 2 more for each of up to six large transactions.',
      current_setting('max_connections')),
    'Run: ALTER SYSTEM SET max_connections = 100; and restart the server. "connections" under [apply] does not change this.'),
  (NOT current_setting('autovacuum')::bool, 'the replica has autovacuum turned off',
    'Nothing else vacuums or analyzes real tables.', 'Run: ALTER SYSTEM RESET autovacuum; SELECT pg_reload_conf();'),
  (current_setting('log_min_messages') IN ('log', 'fatal', 'panic'), 'the replica does not log errors',
    'While it is filled or behind, readers are then told that a table does not exist, and not to try again.',
    'Run: ALTER SYSTEM RESET log_min_messages; SELECT pg_reload_conf();')
) checks(failed, message, detail, hint)
WHERE failed
