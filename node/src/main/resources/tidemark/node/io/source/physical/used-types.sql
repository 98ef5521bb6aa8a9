-- The published tables, the types of their columns, and all types that those are made of.
WITH RECURSIVE published AS (
  SELECT prrelid FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid WHERE pubname = ANY ({publications})
), used_types (oid) AS (
  SELECT atttypid FROM pg_attribute WHERE attrelid IN (TABLE published) AND attnum > 0
  UNION
  SELECT part FROM used_types JOIN pg_type t USING (oid), LATERAL (
    VALUES (typbasetype), (typelem)
    UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)
    UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0) parts (part)
)
