-- A digest of the catalog rows that decide how a relation's rows read. It hashes the rows' xmin, so it also differs
-- after a change that was later reverted. The name is looked up as of now, the rest in the snapshot. A copy's storage
-- is judged by its file, because Tidemark adjusts the fillfactor of busy tables, which changes no row.
SELECT md5(
  concat_ws(
    '|', c.oid, c.relfilenode, CASE WHEN relnamespace::regnamespace::text <> 'tidemark_data' THEN c.xmin END,
    (SELECT nspname FROM pg_namespace WHERE oid = relnamespace),
    (SELECT string_agg(xmin::text, ',' ORDER BY attnum) FROM pg_attribute WHERE attrelid = c.oid),
    (
      -- The users' types that its columns are made of, at any depth.
      WITH RECURSIVE used(id) AS (
        SELECT atttypid FROM pg_attribute WHERE attrelid = c.oid AND atttypid >= 16384
        UNION
        SELECT part
        FROM used,
          unnest((
            SELECT ARRAY[typelem, typbasetype]
              || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid)
              || ARRAY(SELECT rngsubtype FROM pg_range WHERE id IN (rngtypid, rngmultitypid))
            FROM pg_type WHERE oid = id)) part
        WHERE part >= 16384)
      SELECT string_agg(
        concat(
          id, ARRAY(SELECT xmin::text FROM pg_enum WHERE enumtypid = id ORDER BY enumsortorder),
          ARRAY(
            SELECT xmin::text FROM pg_attribute WHERE attrelid = (SELECT typrelid FROM pg_type WHERE oid = id)
            ORDER BY attnum)),
        ',' ORDER BY id)
      FROM used)))
FROM pg_class c WHERE c.oid = to_regclass(?)
