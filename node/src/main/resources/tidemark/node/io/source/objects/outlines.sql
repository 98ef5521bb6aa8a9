-- The JSON of a RelationState for each of some relations. It leaves out all that could be printed only under a lock,
-- and is enough for a closed table.
SELECT json_build_object(
  'id', c.oid::int4, 'kind', kind, 'schema_id', relnamespace::int4, 'flags', ARRAY['OUTLINE'],
  'name', CASE WHEN kind <> 'NOT_REPLICATED' THEN relname END,
  'storage', json_build_array(
    relfilenode::int8,
    (SELECT {columns_version} FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped),
    {published_as}, {key_version}, {parents_version}),
  'parents', ARRAY(
    SELECT inhparent::int4 FROM pg_inherits WHERE inhrelid = c.oid AND NOT inhdetachpending ORDER BY inhseqno),
  'columns', (
    SELECT json_agg(json_build_array(attnum, attname, atttypid::int4, atttypmod, {column} ->> 'type', '[]'::json, 'WAL'))
    FROM (
      SELECT DISTINCT ON (attnum) attnum, attname, 0::oid AS attcollation,
        CASE WHEN atttypid < 16384 THEN atttypid ELSE 'text'::regtype END::oid AS atttypid,
        CASE WHEN atttypid < 16384 THEN atttypmod ELSE -1 END AS atttypmod
      FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND kind <> 'NOT_REPLICATED'
      ORDER BY attnum) attribute)) AS state,
  kind
FROM pg_class c, LATERAL (SELECT {kind} OFFSET 0) judged(kind) WHERE c.oid = ANY ({among}) AND {has_latest_name}
