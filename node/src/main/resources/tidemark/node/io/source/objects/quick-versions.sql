-- For each lasting table, replicated or not, a number that changes whenever its outline may have. Capture waits for this
-- query before it passes on a commit, so it calls no function of ours and has no subquery for each row. The id 0
-- stands for the enums and composite types.
SELECT id::int4, sum(hashtext(part)) AS version
FROM (
  SELECT c.oid, true, c.xmin::text || nspname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
  WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'f') AND relpersistence <> 't'
  UNION ALL SELECT attrelid, false, xmin::text FROM pg_attribute WHERE attrelid >= 16384 AND attnum > 0
  UNION ALL SELECT inhrelid, false, xmin::text FROM pg_inherits
  UNION ALL SELECT prrelid, false, xmin::text FROM pg_publication_rel
  UNION ALL SELECT 0, true, xmin::text FROM pg_enum
  UNION ALL SELECT 0, true, a.xmin::text FROM pg_class c JOIN pg_attribute a ON attrelid = c.oid
  WHERE c.oid >= 16384 AND relkind = 'c' AND attnum > 0) parts(id, counts, part)
GROUP BY id HAVING bool_or(counts)
