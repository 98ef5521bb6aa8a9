-- Of a row of pg_index: whether it is no key to rely on. It has to do beside a column list or a virtual column,
-- where a table cannot be keyless. There are two kinds:
-- A key column has a user's composite or row type, also inside domains, arrays and ranges. PostgreSQL drops and adds
-- attributes without rebuilding the index, which can leave rows that are equal, or that cannot be compared at all.
-- Or the index may tell values apart that are equal to the column, and so to the replica's key.
(((SELECT true FROM pg_attribute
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
   OR NOT indisprimary AND {has_own_equality})
   AND (
     SELECT true FROM pg_attribute WHERE attrelid = indrelid AND attgenerated = 'v' AND NOT attisdropped
     LIMIT 1) IS NULL
   -- Under FULL, a publication with a column list would refuse every update.
   AND (
     SELECT true FROM pg_publication_rel
     WHERE prrelid = indrelid AND prattrs IS NOT NULL LIMIT 1) IS NULL)
