SELECT format('cannot replicate table %s', t.oid::regclass), detail,
       format('%s, or leave it out with exclude = ["%s.%s"] in the configuration.', fix, t.nspname, t.relname)
FROM ({tables}) t, LATERAL (VALUES
  (t.key_index IS NULL AND t.relreplident <> 'n',
   'It has no primary key that is checked at once, so its updates cannot be matched to rows on the replica.',
   format('Run: ALTER TABLE %s ADD PRIMARY KEY (...)', t.oid::regclass)),
  (t.relreplident = 'n',
   'Its replica identity is NOTHING.', format('Run: ALTER TABLE %s REPLICA IDENTITY DEFAULT', t.oid::regclass)),
  (t.inherits,
   'Partitioned and inherited tables are not supported yet.', 'Use a plain table'),
  (EXISTS (SELECT FROM pg_attribute WHERE attrelid = t.oid AND attgenerated <> '' AND NOT attisdropped),
   'Generated columns are not supported yet.',
   format('Run: ALTER TABLE %s ALTER COLUMN ... DROP EXPRESSION', t.oid::regclass)),
  (EXISTS (SELECT FROM pg_attribute WHERE attrelid = t.oid AND attname ~ '^_tm_'),
   'Column names that begin with _tm_ are Tidemark''s own.', 'Rename the column'),
  (t.nspname IN ('tidemark', 'tidemark_data'),
   'Its schema''s name is Tidemark''s own.', 'Move it to another schema')
) checks(failed, detail, fix)
WHERE failed
UNION ALL
SELECT format('the excluded table %s does not exist', name), '', 'Write it as schema.table, or remove it from "exclude".'
FROM unnest({excluded}) name
WHERE NOT EXISTS (SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname || '.' || relname = name)
