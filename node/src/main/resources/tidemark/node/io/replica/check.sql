-- The reasons why this database cannot become a replica, each as message, detail and hint. The parameter is the number
-- of connections needed.
SELECT message, detail, hint
FROM (
    SELECT ?::int AS needed,
      current_setting('max_connections')::int - current_setting('superuser_reserved_connections')::int - (
        SELECT count(*) FROM pg_stat_activity
        WHERE backend_type = 'client backend' AND application_name !~ '^tidemark ') AS free) c,
  LATERAL (
    VALUES (
        pg_is_in_recovery(), 'the replica is a standby', 'Tidemark has to write to it.', 'Name a writable database.'),
      (NOT has_database_privilege(current_database(), 'CREATE'),
       format('user %I may not create schemas on the replica', current_user), '',
       format('Run: ALTER DATABASE %I OWNER TO %I;', current_database(), current_user)),
      (EXISTS (SELECT FROM pg_namespace WHERE nspname = 'public' AND NOT has_schema_privilege(oid, 'CREATE')),
       format('user %I may not create views in the replica''s schema public', current_user), '',
       format('Run: GRANT CREATE ON SCHEMA public TO %I;', current_user)),
      (NOT current_setting('is_superuser')::bool AND pg_has_role('pg_write_all_data', 'USAGE'),
       format('user %I has the rights of pg_write_all_data on the replica', current_user),
       'Its views could not refuse SELECT ... FOR SHARE, which would skip rows.',
       'Give Tidemark a role that only owns the database; see docs/operating/security.md.'),
      (NOT current_setting('track_counts')::bool, 'the replica has track_counts turned off',
       'Autovacuum needs it, and without that the tables grow until the disk is full.',
       'Run: ALTER SYSTEM RESET track_counts; SELECT pg_reload_conf();'),
      (EXISTS (SELECT FROM pg_publication WHERE puballtables AND (pubupdate OR pubdelete)),
       'the replica has a publication of all tables', 'Tidemark''s own tables cannot be changed while they are in it.',
       'Drop the publication, and create it after a promotion.'),
      (free < needed, 'the replica has too few free connections',
       format('The server has %s free, and Tidemark needs %s.', free, needed),
       'Raise max_connections. With row versions, you can lower "connections" under [apply] instead.')) checks(failed, message, detail, hint)
WHERE failed
