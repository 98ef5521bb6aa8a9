-- The selected relations that cannot be replicated as they are, each with the reason and the fix.
SELECT c.oid, c.nspname, c.relname, detail, fix
FROM ({selected}) c LEFT JOIN ({tables}) t USING (oid), LATERAL (VALUES
  (NOT t.publishable,
   'It has a virtual column, and either no key or REPLICA IDENTITY FULL. Once published, it could not be updated.',
   'Give it a primary key and REPLICA IDENTITY DEFAULT'),
  ((c.relkind = 'f' OR c.relkind = 'r' AND c.relpersistence = 'u') AND c.oid IN (
     SELECT inhrelid FROM pg_inherits JOIN ({selected}) parent ON parent.oid = inhparent
     WHERE parent.relkind = 'p' OR parent.relkind = 'r' AND parent.relpersistence = 'p'),
   'It is unlogged or foreign, so its rows would be missing from its parent on the replica.', 'Make it a plain, logged table'),
  (t.oid IS NOT NULL AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attname ~ '^_tm_'),
   'Column names that begin with _tm_ are Tidemark''s own.', 'Rename the column'),
  (t.oid IS NOT NULL AND (SELECT count(*) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped) > 1594,
   'It has more than 1,594 columns, which leaves no room for Tidemark''s own.', 'Split it'),
  (t.oid IS NOT NULL AND EXISTS (
     WITH RECURSIVE used(oid) AS (
       SELECT atttypid FROM pg_attribute WHERE attrelid = c.oid AND atttypid >= 16384
       UNION
       SELECT part.oid FROM used JOIN pg_type y USING (oid), LATERAL (
         SELECT y.typelem UNION ALL SELECT y.typbasetype
         UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = y.typrelid AND attnum > 0
         UNION ALL SELECT unnest(ARRAY[rngtypid, rngsubtype, rngmultitypid]) FROM pg_range WHERE y.oid IN (rngtypid, rngmultitypid)) part(oid)
       WHERE part.oid >= 16384)
     SELECT FROM used JOIN pg_type y USING (oid) WHERE typnamespace::regnamespace::text ~ '^tidemark($|_data$|_portions$|_retired_)'),
   'A column''s type is in a schema whose name is Tidemark''s own.', 'Move the type to another schema'),
  (t.nspname ~ '^tidemark($|_data$|_portions$|_retired_)',
   'Its schema''s name is Tidemark''s own.', 'Move it to another schema')
) checks(failed, detail, fix)
WHERE failed
