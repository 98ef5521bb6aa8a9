-- Ends the sessions of the older release, which has checked the format only as it connected. Heads' readers stay.
SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity
WHERE datname = current_database() AND backend_type = 'client backend' AND pg_has_role(usesysid, 'USAGE')
  AND application_name ^@ 'tidemark ' AND application_name !~ '^tidemark (upgrade|reader|check|run|evict)$'
