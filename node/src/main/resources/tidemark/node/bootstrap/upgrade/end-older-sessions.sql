-- Ends the sessions of the older release, which has checked the format only as it connected. Heads' readers stay.
SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity
WHERE datname = current_database() AND backend_type = 'client backend' AND usename = session_user
  AND application_name ^@ 'tidemark ' AND application_name !~ '^tidemark (upgrade|reader|check|run|evict)$'
