SELECT message, detail, hint FROM (VALUES
  (current_setting('wal_level') <> 'logical',
   'the source''s wal_level is not "logical"', format('It is "%s".', current_setting('wal_level')),
   'Run: ALTER SYSTEM SET wal_level = logical; and restart the server.'),
  (pg_is_in_recovery(),
   'the source is a standby', 'Tidemark has to create a publication there.', 'Name the primary as the source.'),
  (NOT ? AND (SELECT count(*) FROM pg_replication_slots) >= current_setting('max_replication_slots')::int,
   'the source has no free replication slot', format('max_replication_slots is %s.', current_setting('max_replication_slots')),
   'Drop an unused slot, or raise max_replication_slots and restart the server.'),
  ((SELECT count(*) FROM pg_stat_replication) >= current_setting('max_wal_senders')::int,
   'the source has no free walsender', format('max_wal_senders is %s.', current_setting('max_wal_senders')),
   'Raise max_wal_senders and restart the server.')
) checks(failed, message, detail, hint)
WHERE failed
