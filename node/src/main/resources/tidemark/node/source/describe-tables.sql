-- Each table as the JSON of a Table record.
SELECT json_build_object(
  'id', t.oid::int4, 'schema', t.nspname, 'name', t.relname,
  'columns', (
    SELECT coalesce(json_agg(json_build_object(
      'name', attname, 'type_oid', atttypid::int4, 'type_modifier', atttypmod,
      'type', format_type(atttypid, atttypmod)
        || CASE WHEN attcollation <> typcollation THEN ' COLLATE ' || attcollation::regcollation ELSE '' END
    ) ORDER BY attnum), '[]')
    FROM pg_attribute JOIN pg_type y ON y.oid = atttypid WHERE attrelid = t.oid AND attnum > 0 AND NOT attisdropped),
  'key', (
    SELECT coalesce(json_agg(json_build_object(
      'position', (SELECT count(*) FROM pg_attribute
                   WHERE attrelid = t.oid AND attnum > 0 AND attnum < t.indkey[i] AND NOT attisdropped),
      'operator_schema', (SELECT nspname FROM pg_opclass c JOIN pg_namespace n ON n.oid = opcnamespace
                          WHERE c.oid = t.indclass[i])
    ) ORDER BY i), '[]')
    FROM generate_series(0, t.indnkeyatts - 1) i),
  'indexes', (
    SELECT coalesce(json_agg(substr(pg_get_indexdef(indexrelid), 1 + length(
      format('CREATE %sINDEX %I ON %s USING ', CASE WHEN indisunique THEN 'UNIQUE ' END, x.relname, t.oid::regclass))
    ) ORDER BY indexrelid), '[]')
    FROM pg_index JOIN pg_class x ON x.oid = indexrelid
    WHERE indrelid = t.oid AND indisvalid AND indexrelid IS DISTINCT FROM t.key_index),
  'writes', pg_stat_get_tuples_inserted(t.oid) + pg_stat_get_tuples_updated(t.oid) + pg_stat_get_tuples_deleted(t.oid))
FROM ({tables}) t
ORDER BY t.nspname, t.relname
