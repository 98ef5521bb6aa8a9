-- For whom event triggers are off by default in this database. A session's own SET cannot be seen.
SELECT coalesce('role ' || nullif(setrole, 0)::regrole, 'all sessions')
FROM pg_db_role_setting, unnest(setconfig) setting
WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
  AND CASE WHEN setting ^@ 'event_triggers=' THEN NOT split_part(setting, '=', 2)::bool END
UNION
SELECT 'all sessions' FROM pg_settings
WHERE name = 'event_triggers' AND reset_val = 'off' AND source NOT IN ('user', 'database user')
ORDER BY 1
