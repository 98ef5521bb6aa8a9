-- A hash of everything on the source that decides where a table's rows are stored and how they are printed. The
-- parameter is the table's OID.
SELECT md5(
  concat_ws(
    '|', system_identifier, current_database(), left(pg_walfile_name(pg_current_wal_lsn()), 8), relfilenode, nspname,
    relname,
    (SELECT string_agg(concat_ws(':', attnum, attname, atttypid), ',' ORDER BY attnum)
     FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0),
    CASE
      WHEN EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND atttypid >= 16384)
        THEN concat(
          (SELECT string_agg(oid || ':' || enumlabel, ',' ORDER BY oid) FROM pg_enum),
          (SELECT string_agg(concat_ws(':', attrelid, attnum, atttypid), ',' ORDER BY attrelid, attnum)
           FROM pg_attribute JOIN pg_class k ON k.oid = attrelid WHERE k.relkind = 'c')) END))
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace, pg_control_system()
WHERE c.oid = ?::oid
