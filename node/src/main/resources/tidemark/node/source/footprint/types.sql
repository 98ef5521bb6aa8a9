-- Some types and all that they are built from, each after its parts, as the JSON of a Type record.
-- A domain comes without its constraints: the source has checked the values, and partial rows hold nulls.
WITH RECURSIVE used(oid, whole, depth) AS (
  SELECT oid, 0::oid, 0 FROM ({roots}) roots(oid)
  UNION
  SELECT part.oid, used.oid, depth + 1 FROM used JOIN pg_type y USING (oid), LATERAL (
    SELECT y.typelem UNION ALL SELECT y.typbasetype
    UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = y.typrelid AND attnum > 0
    UNION ALL SELECT rngsubtype FROM pg_range WHERE rngtypid = y.oid
    UNION ALL SELECT rngtypid FROM pg_range WHERE rngmultitypid = y.oid) part(oid)
  WHERE part.oid >= 16384
), own AS (
  SELECT y.*, u.depth, e.extname, e.extnamespace
  FROM (SELECT oid, max(depth) AS depth FROM used WHERE oid >= 16384 GROUP BY oid) u
  JOIN pg_type y USING (oid)
  LEFT JOIN pg_depend d ON d.classid = 'pg_type'::regclass AND d.objid = y.oid AND d.deptype = 'e'
  LEFT JOIN pg_extension e ON e.oid = d.refobjid
)
SELECT json_build_object(
  'id', y.oid::int4, 'name', y.oid::regtype::text,
  'statement', coalesce('CREATE SCHEMA IF NOT EXISTS ' || coalesce(extnamespace, typnamespace)::regnamespace || '; ' || statement, ''),
  'own', extname IS NULL AND statement IS NOT NULL,
  'labels', ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = y.oid AND extname IS NULL ORDER BY enumsortorder),
  'parts', ARRAY(SELECT DISTINCT part.oid::int4 FROM used part WHERE whole = y.oid))
FROM own y, LATERAL (SELECT CASE
  WHEN extname IS NOT NULL THEN format('CREATE EXTENSION IF NOT EXISTS %I SCHEMA %s CASCADE; DO %L', extname, extnamespace::regnamespace,
    format('BEGIN IF to_regtype(%L) IS NULL THEN ALTER EXTENSION %I SET SCHEMA %s; END IF; END', y.oid::regtype, extname, extnamespace::regnamespace))
  WHEN typtype = 'e' THEN format('CREATE TYPE %s AS ENUM (%s)', y.oid::regtype,
    (SELECT string_agg(quote_literal(enumlabel), ', ' ORDER BY enumsortorder) FROM pg_enum WHERE enumtypid = y.oid))
  WHEN typtype = 'd' THEN format('CREATE DOMAIN %s AS %s%s', y.oid::regtype, format_type(typbasetype, typtypmod),
    ' COLLATE ' || nullif(typcollation, 0)::regcollation)
  WHEN typtype = 'r' THEN (SELECT format('CREATE TYPE %s AS RANGE (SUBTYPE = %s, MULTIRANGE_TYPE_NAME = %s%s)', y.oid::regtype,
    rngsubtype::regtype, rngmultitypid::regtype, ', COLLATION = ' || nullif(rngcollation, 0)::regcollation)
    FROM pg_range WHERE rngtypid = y.oid)
  WHEN typtype = 'c' THEN (SELECT format('CREATE TYPE %s AS (%s)', y.oid::regtype,
    (SELECT string_agg(format('%I %s', attname, format_type(atttypid, atttypmod)), ', ' ORDER BY attnum)
     FROM pg_attribute WHERE attrelid = y.typrelid AND NOT attisdropped))
    FROM pg_class WHERE oid = y.typrelid AND relkind = 'c')
  END) made(statement)
ORDER BY depth DESC, y.oid
