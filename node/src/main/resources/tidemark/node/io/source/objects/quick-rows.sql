-- The catalog rows that go into quick-versions.sql. An id is left out unless one of its rows "counts".
SELECT c.oid AS id, true AS counts, c.xmin, n.xmin AS other_xmin
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'f') AND relpersistence <> 't'
UNION ALL SELECT attrelid, false, xmin, '0'::xid FROM pg_attribute WHERE attrelid >= 16384 AND attnum > 0
UNION ALL SELECT indrelid, false, xmin, '0'::xid FROM pg_index WHERE indrelid >= 16384 AND (indisprimary OR indisreplident)
UNION ALL SELECT inhrelid, false, xmin, '0'::xid FROM pg_inherits
UNION ALL SELECT prrelid, false, xmin, '0'::xid FROM pg_publication_rel
UNION ALL SELECT 0::oid, true, xmin, '0'::xid FROM pg_enum
UNION ALL SELECT 0::oid, true, a.xmin, '0'::xid FROM pg_class c JOIN pg_attribute a ON attrelid = c.oid
WHERE c.oid >= 16384 AND relkind = 'c' AND attnum > 0
UNION ALL SELECT 1::oid, true, xmin, '0'::xid FROM pg_ts_dict
UNION ALL SELECT 1::oid, true, xmin, '0'::xid FROM pg_ts_config_map
UNION ALL SELECT 2::oid, false, xmin, '0'::xid FROM pg_event_trigger WHERE evtname IN ('{name}_drop', '{name}_end')
