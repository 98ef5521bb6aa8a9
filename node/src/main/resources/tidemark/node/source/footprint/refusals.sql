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
  (t.oid IS NOT NULL AND EXISTS (
     SELECT FROM pg_attribute JOIN pg_type y ON y.oid = atttypid JOIN pg_type element ON element.oid IN (y.oid, y.typelem)
       JOIN pg_class r ON r.oid = element.typrelid
     WHERE attrelid = c.oid AND atttypid >= 16384 AND r.relkind <> 'c'),
   'A column''s type is the row type of a table, which the replica does not have.', 'Use a composite type'),
  (t.nspname IN ('tidemark', 'tidemark_data'),
   'Its schema''s name is Tidemark''s own.', 'Move it to another schema')
) checks(failed, detail, fix)
WHERE failed
