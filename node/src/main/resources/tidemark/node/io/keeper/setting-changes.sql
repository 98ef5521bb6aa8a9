-- How often the settings of roles and databases have changed, or -1 if the server does not count that. After a crash it
-- counts from zero again, so any other count has the time added at which the statistics began. A standby counts
-- nothing, and its sessions outlive its promotion, so a later timeline stands in for a count of zero.
-- Then whether the database's synchronous_commit hides the server's, which the sessions from before that setting still follow.
-- And a digest that each change alters which is still there.
SELECT
  CASE WHEN NOT current_setting('track_counts')::boolean THEN -1
    WHEN changes = 0 THEN ('x' || left(pg_walfile_name(pg_current_wal_insert_lsn()), 8))::bit(32)::int8 - 1
    ELSE changes + (SELECT coalesce(extract(epoch FROM stats_reset) * 1e6, 0)::int8 FROM pg_stat_get_archiver()) END,
  EXISTS (
    SELECT FROM pg_db_role_setting, unnest(setconfig) setting
    WHERE setrole = 0 AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
      AND setting ^@ 'synchronous_commit='),
  (SELECT concat(count(*), ' ', sum(xmin::text::int8)) FROM pg_db_role_setting)
FROM CAST('pg_db_role_setting' AS regclass) settings,
  int8(pg_stat_get_tuples_inserted(settings) + pg_stat_get_tuples_updated(settings) + pg_stat_get_tuples_deleted(settings)) changes
