-- Warnings that do not prevent a start, each as message, detail and hint.
SELECT 'the source would retain WAL for Tidemark without limit',
  'max_slot_wal_keep_size is -1, so a long stop or pause could fill its disk.',
  'Choose what it can spare, as in: ALTER SYSTEM SET max_slot_wal_keep_size = ''100GB''; SELECT pg_reload_conf();'
    || ' On a hosted service, set that parameter in the console.'
WHERE current_setting('max_slot_wal_keep_size') = '-1'
UNION ALL
SELECT 'the source is run by Patroni, which drops replication slots that it does not know',
  'Without its slot, Tidemark has to copy all tables again. Patroni''s settings cannot be seen from here.',
  'Make sure that "patronictl edit-config" has this line: ignore_slots: [{type: logical, plugin: pgoutput}]'
WHERE EXISTS (SELECT FROM pg_stat_activity WHERE application_name ^@ 'Patroni')
UNION ALL
(SELECT 'a prepared transaction on the source holds up any new replication slot, and so the initial sync',
   format('%L was prepared in the database %I at %s.', gid, database, date_trunc('second', prepared)),
   'If it was forgotten, end it there with COMMIT PREPARED or ROLLBACK PREPARED.'
 FROM pg_prepared_xacts WHERE prepared < now() - interval '1 s' ORDER BY prepared LIMIT 1)
UNION ALL
SELECT message,
  format(
    'The tables are: %s%s.', array_to_string(names[:5], ', '),
    ' and ' || nullif(greatest(cardinality(names) - 5, 0), 0) || ' more'),
  hint
FROM (
  VALUES (
      'some tables will be given a replica identity',
      ARRAY(SELECT t.oid::regclass::text FROM ({tables}) t WHERE t.publishable AND NOT t.identified ORDER BY 1),
      'Without a primary key that is FULL, which logs the whole old row at each update. '
      '"tidemark destroy" restores the former identity.'),
    ('on tables with row security or grants on columns, only the source''s grants count on the replica',
     ARRAY(
       SELECT c.oid::regclass::text FROM ({selected}) chosen JOIN pg_class c USING (oid)
       WHERE json_array_length({read_limits}) > 0 ORDER BY 1),
     'The same holds for their parents, partitions and children. See "Row security and column grants" in docs/reading/reports.md.'),
    ('the rows of materialized views are not replicated',
     ARRAY(
       SELECT oid::regclass::text FROM pg_class
       WHERE relkind = 'm' AND relnamespace::regnamespace::text !~ '^tidemark_' ORDER BY 1),
     'Refresh them on the replica. With the layout "versions", create them there first, and the views that read them.'),
    ('tables that belong to an extension are not replicated',
     ARRAY(
       SELECT c.oid::regclass::text FROM pg_depend JOIN pg_class c ON c.oid = objid
       WHERE classid = 'pg_class'::regclass AND deptype = 'e' AND relkind IN ('r', 'p') ORDER BY 1),
     'If your tables need rows that you have added there, such as an SRID in spatial_ref_sys, add them on the replica.'),
    ('some indexes need an extension, and are left out if the replica lacks it',
     ARRAY(
       SELECT DISTINCT format('%s (%s)', indrelid::regclass, extname)
       FROM pg_depend d JOIN pg_extension e ON e.oid = refobjid JOIN pg_opclass o ON o.oid = objid
       JOIN pg_index ON o.oid = ANY (indclass) JOIN ({selected}) c ON c.oid = indrelid
       -- One that brings the column's type is installed with that.
       WHERE classid = 'pg_opclass'::regclass AND deptype = 'e' AND opcintype < 16384 ORDER BY 1),
     'Real tables get a trusted extension by themselves. Otherwise run CREATE EXTENSION on each copy, with the same schema as on the source.'),
    ('unlogged and foreign tables are not replicated',
     ARRAY(
       SELECT c.oid::regclass::text FROM ({selected}) c
       WHERE c.relkind = 'f' OR c.relkind = 'r' AND c.relpersistence = 'u' ORDER BY 1),
     'Make them logged, or name them in "exclude".')) advice(message, names, hint)
WHERE cardinality(names) > 0
