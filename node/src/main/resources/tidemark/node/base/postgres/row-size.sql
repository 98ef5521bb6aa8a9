-- Builds an expression that estimates the length of a row of this table as text, without fetching any TOASTed value.
-- Returns NULL if the table's TOAST relation is too small to matter, however well its values are compressed.
SELECT string_agg(format('coalesce(' || CASE
    WHEN atttypid IN ('text'::regtype, 'varchar'::regtype, 'bpchar'::regtype) THEN 'octet_length(%1$I)::int8'
    WHEN atttypid = 'bytea'::regtype THEN '2 * octet_length(%1$I)::int8'
    ELSE 'pg_column_size(%1$I)::int8 * CASE WHEN pg_column_compression(%1$I) IS NULL THEN 4 ELSE 100 END'
  END || ', 0)', attname), ' + ')
FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
WHERE c.oid = ?::regclass AND attlen = -1 AND attnum > 0 AND NOT attisdropped AND attgenerated <> 'v'
  AND pg_relation_size(nullif(reltoastrelid, 0)) > 65536
