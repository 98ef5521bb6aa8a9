-- Over a table's rows in pg_attribute: its Storage.columnsVersion.
-- VACUUM FULL updates a column that has a missing value. Its default stays, which any change of type makes anew.
bit_xor(
  hashint8extended(
    attnum::int8 << 32 | coalesce(
      CASE
        WHEN atthasdef THEN (SELECT oid::int8 FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum LIMIT 1) END,
      xmin::text::int8),
    0))
