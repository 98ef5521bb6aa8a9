-- The JSON of a RelationState for each of the relations $1, which others have locked. It leaves out all that could be
-- printed only under a lock, and is enough for a closed table.
BEGIN
  RETURN QUERY
  SELECT json_build_object(
    'id', c.oid::int4, 'kind', kind, 'schema_id', relnamespace::int4, 'flags', ARRAY['OUTLINE'],
    'name', CASE WHEN kind <> 'NOT_REPLICATED' THEN relname END,
    'parents', ARRAY(
      SELECT inhparent::int4 FROM pg_inherits WHERE inhrelid = c.oid AND NOT inhdetachpending ORDER BY inhseqno),
    'columns', (
      SELECT json_agg(json_build_array(attnum, attname, atttypid::int4, atttypmod, {column} ->> 'type', 0, 'WAL'))
      FROM (
        SELECT DISTINCT ON (attnum) attnum, attname, 0::oid AS attcollation,
          CASE WHEN atttypid < 16384 THEN atttypid ELSE 'text'::regtype END::oid AS atttypid,
          CASE WHEN atttypid < 16384 THEN atttypmod ELSE -1 END AS atttypmod
        FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND kind <> 'NOT_REPLICATED'
        ORDER BY attnum) attribute))
  FROM pg_class c, LATERAL (SELECT {kind} OFFSET 0) judged(kind) WHERE c.oid = ANY ($1) AND {has_latest_name};
END
