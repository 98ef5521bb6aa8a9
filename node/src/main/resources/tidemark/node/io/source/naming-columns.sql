-- The columns of a table that hold one of the OID alias types, at any depth, as a list for a query; no row if none.
WITH RECURSIVE inside(name, type) AS (
  SELECT attname, atttypid FROM pg_attribute WHERE attrelid = ?::oid AND attnum > 0 AND NOT attisdropped
  UNION
  SELECT name, unnest(
    ARRAY[typelem, typbasetype]
      || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0)
      || ARRAY(SELECT rngsubtype FROM pg_range WHERE type IN (rngtypid, rngmultitypid)))
  FROM inside JOIN pg_type ON oid = type
)
SELECT string_agg(DISTINCT quote_ident(name), ', ') FROM inside JOIN pg_type ON oid = type
WHERE oid < 10000 AND typname ^@ 'reg'
HAVING count(*) > 0
