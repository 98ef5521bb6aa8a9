-- Part of types.sql. A multirange is sorted and merged as it is read in. So if the bounds of the multirange "y" hold
-- text, this is a statement that fails on a server which sorts that differently. Otherwise it is NULL.
WITH RECURSIVE inside(type, sorted_by) AS (
  SELECT rngsubtype, rngcollation FROM pg_range WHERE rngmultitypid = y.oid
  UNION
  SELECT part.* FROM inside,
    LATERAL (
      SELECT unnest(ARRAY[typelem, typbasetype]), 0::oid FROM pg_type WHERE oid = type
      UNION ALL SELECT atttypid, attcollation FROM pg_attribute
      WHERE attrelid = (SELECT typrelid FROM pg_type WHERE oid = type LIMIT 1) AND attnum > 0
      UNION ALL SELECT rngsubtype, rngcollation FROM pg_range WHERE type IN (rngtypid, rngmultitypid) OFFSET 0) part
)
SELECT 'DO ' || quote_literal(
  'BEGIN ' || string_agg(
    format(
      'IF (SELECT (%s) FROM (SELECT %L::regcollation::oid) given(id)) <> %L THEN '
      'RAISE feature_not_supported USING MESSAGE = %L, HINT = %L; END IF;',
      {collation_query}, id::regcollation, description,
      format('multirange %s sorts its bounds by a locale, and the replica''s differs from the source''s', y.name),
      format('Give the replica''s database or server the source''s %s, or exclude the table.', description)),
    ' ' ORDER BY id) || ' END')
FROM (
    -- jsonb sorts its strings by the default collation.
    SELECT DISTINCT CASE type WHEN 3802 THEN 100 ELSE sorted_by END FROM inside) used(id),
  LATERAL (SELECT ({collation}) WHERE id <> 0 OFFSET 0) described(description)
