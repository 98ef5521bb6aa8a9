-- A digest of the catalog rows that decide how a relation's rows read. It is made of who wrote them, so it
-- also differs after a change that was taken back. The name is looked up as of now, the rest in the snapshot.
SELECT md5(concat_ws('|', c.oid, c.xmin,
  (SELECT nspname FROM pg_namespace WHERE oid = relnamespace),
  (SELECT string_agg(xmin::text, ',' ORDER BY attnum) FROM pg_attribute WHERE attrelid = c.oid),
  CASE WHEN EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND atttypid >= 16384) THEN concat(
    (SELECT string_agg(xmin::text, ',' ORDER BY oid) FROM pg_enum),
    (SELECT string_agg(a.xmin::text, ',' ORDER BY attrelid, attnum)
     FROM pg_attribute a JOIN pg_class t ON t.oid = attrelid WHERE t.relkind = 'c')) END))
FROM pg_class c WHERE c.oid = to_regclass(?)
