-- Of a row of pg_index: whether a key column has a user's composite or row type, also inside domains, arrays and
-- ranges. That is no key to rely on. PostgreSQL drops and adds attributes without rebuilding the index, which can leave
-- rows that are equal, or that cannot be compared at all. It has to do for a table with a virtual column, which cannot
-- be keyless.
((SELECT true FROM pg_attribute
  WHERE attrelid = indrelid AND attnum = ANY (indkey[:indnkeyatts - 1])
    AND CASE
      WHEN atttypid >= 16384 THEN (
        WITH RECURSIVE inside(oid) AS (
          SELECT atttypid
          UNION
          SELECT (
            SELECT CASE
              WHEN typtype IN ('r', 'm')
                THEN (SELECT rngsubtype FROM pg_range WHERE y.oid IN (rngtypid, rngmultitypid) LIMIT 1)
              ELSE greatest(typbasetype, typelem) END
            FROM pg_type y WHERE y.oid = inside.oid LIMIT 1)
          FROM inside WHERE oid >= 16384
        )
        SELECT bool_or((SELECT typtype = 'c' FROM pg_type y WHERE y.oid = inside.oid LIMIT 1)) FROM inside
        WHERE oid >= 16384) END LIMIT 1) IS NOT NULL
   AND (
     SELECT true FROM pg_attribute WHERE attrelid = indrelid AND attgenerated = 'v' AND NOT attisdropped
     LIMIT 1) IS NULL)
