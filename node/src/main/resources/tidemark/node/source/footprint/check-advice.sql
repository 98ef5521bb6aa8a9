-- What does not stand in the way, but had better be known beforehand.
SELECT 'the source would keep its log for Tidemark without limit',
       'max_slot_wal_keep_size is -1, so a long stop or pause could fill its disk.',
       'Choose what it can spare, as in: ALTER SYSTEM SET max_slot_wal_keep_size = ''100GB''; SELECT pg_reload_conf();'
         || ' On a hosted service, set that parameter in the console.'
WHERE current_setting('max_slot_wal_keep_size') = '-1'
UNION ALL
SELECT message, format('These: %s%s.', array_to_string(names[:5], ', '), ' and ' || nullif(greatest(cardinality(names) - 5, 0), 0) || ' more'), hint
FROM (VALUES
  ('some tables will be given a replica identity',
   ARRAY(SELECT t.oid::regclass::text FROM ({tables}) t WHERE t.publishable AND NOT t.identified ORDER BY 1),
   'Without a primary key that is FULL, which logs the whole old row at each update. "tidemark destroy" takes it back.'),
  ('unlogged and foreign tables are not replicated',
   ARRAY(SELECT c.oid::regclass::text FROM ({selected}) c WHERE c.relkind = 'f' OR c.relkind = 'r' AND c.relpersistence = 'u' ORDER BY 1),
   'Make them logged, or name them in "exclude".'),
  -- Those who can become Tidemark's role, as every superuser can, are trusted anyway.
  ('members of pg_read_all_data can read the secret that signs schema changes, and so run SQL on the replica',
   ARRAY(SELECT r.oid::regrole::text FROM pg_roles r
         WHERE rolcanlogin AND has_database_privilege(r.oid, current_database(), 'CONNECT')
           AND pg_has_role(r.oid, 'pg_read_all_data', 'MEMBER') AND NOT pg_has_role(r.oid, current_user, 'MEMBER')
           AND EXISTS (SELECT FROM pg_proc f WHERE proname = 'pg_logical_emit_message' AND has_function_privilege(r.oid, f.oid, 'EXECUTE'))
         ORDER BY 1),
   'Unless you trust them that far, grant them SELECT on schemas instead, or revoke both forms of pg_logical_emit_message from PUBLIC and grant them to Tidemark''s role.')
) advice(message, names, hint)
WHERE cardinality(names) > 0
