-- A table's write type, and this server's OIDs for the types of its columns. A parameter has its type's collation. If
-- that is not the default and its column has another, the two cannot be compared, and "plain" is false.
SELECT w.oid::int4, types, plain IS NOT FALSE
FROM pg_type w, LATERAL (
  SELECT array_agg(atttypid::int4 ORDER BY attnum) AS types,
    bool_and((SELECT typcollation IN (attcollation, 100) FROM pg_type WHERE oid = atttypid)) AS plain
  FROM pg_attribute WHERE attrelid = w.typrelid AND attnum > 0) columns
WHERE w.oid = ?::text::regtype
