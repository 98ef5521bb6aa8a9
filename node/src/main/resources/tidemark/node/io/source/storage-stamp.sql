-- A hash of everything on the source that decides where a table's rows are stored and how they are printed.
SELECT md5(
  concat_ws(
    '|', system_identifier, current_database(), left(pg_walfile_name(pg_current_wal_lsn()), 8), relfilenode, nspname,
    relname,
    (SELECT string_agg(concat_ws(':', attnum, attname, atttypid), ',' ORDER BY attnum)
     FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0),
    (WITH RECURSIVE used(oid) AS (
       SELECT atttypid FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND atttypid >= 16384
       UNION
       SELECT part
       FROM used JOIN pg_type y USING (oid),
         unnest(
           ARRAY[typbasetype, typelem]
             || ARRAY(SELECT rngsubtype FROM pg_range WHERE y.oid IN (rngtypid, rngmultitypid))
             || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0)) part
       WHERE part >= 16384
     )
     SELECT string_agg(
       concat(
         oid, ARRAY(SELECT e.oid || ':' || enumlabel FROM pg_enum e WHERE enumtypid = y.oid ORDER BY e.oid),
         ARRAY(SELECT attnum || ':' || atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 ORDER BY attnum)),
       ',' ORDER BY oid)
     FROM used JOIN pg_type y USING (oid))))
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace, pg_control_system()
WHERE c.oid = {table}
