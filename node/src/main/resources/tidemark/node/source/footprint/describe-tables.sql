-- Each table, or each of some, as the JSON of a Table record.
SELECT json_build_object(
  'id', t.oid::int4, 'schema', t.nspname, 'name', t.relname,
  'columns', (SELECT json_agg({column} ORDER BY attnum) FROM pg_attribute WHERE attrelid = t.oid AND {carried}),
  'key', (
    SELECT coalesce(json_agg(json_build_object(
      'position', (SELECT count(*) FROM pg_attribute WHERE attrelid = t.oid AND attnum < t.indkey[i] AND {carried}),
      'operator_schema', coalesce(
        (SELECT nspname FROM pg_opclass c JOIN pg_namespace n ON n.oid = opcnamespace JOIN pg_am m ON m.oid = opcmethod
         WHERE c.oid = t.indclass[i] AND amname = 'btree'), 'pg_catalog'),
      'base_type', (
        WITH RECURSIVE below(oid, depth) AS (
          SELECT atttypid, 0 FROM pg_attribute WHERE attrelid = t.oid AND attnum = t.indkey[i]
          UNION ALL SELECT typbasetype, depth + 1 FROM below JOIN pg_type USING (oid) WHERE typtype = 'd')
        SELECT CASE depth WHEN 0 THEN '' ELSE format_type(oid, -1) END FROM below ORDER BY depth DESC LIMIT 1)
    ) ORDER BY i), '[]')
    FROM generate_series(0, t.indnkeyatts - 1) i),
  'computed', (
    SELECT coalesce(json_agg({column} - 'type_modifier' || jsonb_build_object(
      'place', (SELECT count(*) FROM pg_attribute e WHERE e.attrelid = t.oid AND e.attnum BETWEEN 1 AND adnum - 1 AND NOT e.attisdropped),
      'expression', pg_get_expr(adbin, adrelid), 'stored', attgenerated = 's', 'locale', ({locale})
    ) ORDER BY attnum), '[]')
    FROM pg_attribute JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
    WHERE attrelid = t.oid AND NOT attisdropped AND NOT {carried}),
  'indexes', (
    SELECT coalesce(json_agg(substr(pg_get_indexdef(indexrelid), 1 + length(
      format('CREATE %sINDEX %I ON %s USING ', CASE WHEN indisunique THEN 'UNIQUE ' END, x.relname, t.oid::regclass))
    ) ORDER BY indexrelid), '[]')
    FROM pg_index JOIN pg_class x ON x.oid = indexrelid
    WHERE indrelid = t.oid AND indisvalid AND indexrelid IS DISTINCT FROM t.key_index),
  'writes', pg_stat_get_tuples_inserted(t.oid) + pg_stat_get_tuples_updated(t.oid) + pg_stat_get_tuples_deleted(t.oid))
FROM ({tables}) t
WHERE t.oid = ANY ({among})
ORDER BY t.nspname, t.relname
