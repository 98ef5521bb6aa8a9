-- How often the settings of roles and databases have changed, or -1 if the server does not count that.
-- And whether the database's synchronous_commit hides the server's, which the sessions from before that setting still follow.
SELECT
  CASE WHEN current_setting('track_counts')::boolean
    THEN pg_stat_get_tuples_inserted(settings) + pg_stat_get_tuples_updated(settings) + pg_stat_get_tuples_deleted(settings)
    ELSE -1 END,
  EXISTS (
    SELECT FROM pg_db_role_setting, unnest(setconfig) setting
    WHERE setrole = 0 AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
      AND setting ^@ 'synchronous_commit=')
FROM CAST('pg_db_role_setting' AS regclass) settings
