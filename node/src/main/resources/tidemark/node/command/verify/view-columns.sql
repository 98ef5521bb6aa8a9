-- One row if readers find a view of this schema and name: its columns, each as "name type".
-- Only a built-in type comes with its modifier.
SELECT ARRAY(
  SELECT attname || ' ' || format_type(atttypid, CASE WHEN atttypid < 16384 THEN atttypmod END)
  FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum)
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE nspname = ?::name AND relname = ?::name AND relkind = 'v'
