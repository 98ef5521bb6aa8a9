SELECT message, detail, hint
FROM (
  VALUES
      -- From 19 on, wal_level = replica will do: the server raises its effective_wal_level while there is a logical
      -- slot.
      (current_setting('wal_level') = 'minimal'
         OR current_setting('wal_level') = 'replica' AND current_setting('effective_wal_level', true) IS NULL,
       'the source''s wal_level is not "logical"', format('The current setting is "%s".', current_setting('wal_level')),
       'Run: ALTER SYSTEM SET wal_level = logical; and restart the server. '
       'A hosted service has a setting in its console instead:'
         || ' rds.logical_replication on RDS and Aurora, cloudsql.logical_decoding on Cloud SQL, wal_level on Azure.'),
    (EXISTS (SELECT FROM pg_settings WHERE name = 'output_plugin_libraries' AND setting !~ '[[:<:]]pgoutput[[:>:]]'),
     'the source does not allow the output plugin pgoutput', 'It is not in output_plugin_libraries.',
     'Add pgoutput to that setting, and reload the server''s configuration.'),
    (pg_is_in_recovery(),
     'the source is a standby', 'Tidemark has to create a publication there.', 'Name the primary as the source.'),
    (NOT ? AND (SELECT count(*) FROM pg_replication_slots) >= current_setting('max_replication_slots')::int,
     'the source has no free replication slot',
     format('max_replication_slots is %s.', current_setting('max_replication_slots')),
     'Drop an unused slot, or raise max_replication_slots (on a hosted service, '
     'in its console) and restart the server.'),
    -- The connection that has checked the source's WAL stays open until the stream has begun.
    (? < 2,
     'the source has fewer than two free walsenders', format('max_wal_senders is %s.', current_setting('max_wal_senders')),
     'Raise max_wal_senders (on a hosted service, in its console) and restart the '
     'server.')) checks(failed, message, detail, hint)
WHERE failed
