-- The JSON of a RelationState for each of some relations. It runs inside users' DDL, so it consists of index probes, which
-- are quick to plan, and it locks no table that the transaction has not locked.
-- An old snapshot can see two versions of a catalog row: the one of its own time, and the one that the transaction wrote.
-- "ORDER BY xmax" picks the second. age(xmin) is not positive for the rows that the transaction wrote.
SELECT id, json_build_object(
    'id', id::int4, 'kind', coalesce(c.kind, {if_absent}), 'schema_id', c.relnamespace::int4, 'name', CASE WHEN described THEN c.relname END,
    'parents', ARRAY(SELECT inhparent::int4 FROM pg_inherits WHERE inhrelid = id AND NOT inhdetachpending ORDER BY inhparent),
    'storage', json_build_array(c.relfilenode::int8, columns.version, c.published_as),
    'flags', array_remove(ARRAY[
      CASE WHEN is_empty THEN 'EMPTY' END,
      CASE WHEN {in_trigger} AND age(c.xmin) BETWEEN -100000000 AND 0 THEN 'OWN_CLASS' END,
      CASE WHEN {in_trigger} AND columns.own THEN 'OWN_COLUMNS' END,
      CASE WHEN c.relhassubclass THEN 'HAS_CHILDREN' END,
      CASE WHEN c.relreplident = 'f' THEN 'IDENTITY_FULL' END], NULL),
    'columns', coalesce(columns.list, '[]'), 'key', coalesce(indexes.key, '[]'), 'indexes', coalesce(indexes.others, '{}'),
    'writes', {writes}) AS state,
  coalesce(columns.types, '{}') AS types,
  is_empty,
  -- Whether prepare.sql may have something to do.
  CASE WHEN c.published_as = 0 THEN is_empty AND c.kind = 'TABLE'
       ELSE c.kind <> 'TABLE' OR columns.any_computed OR c.relreplident = 'n' OR (c.relreplident = 'f') = (indexes.key IS NOT NULL) END AS unprepared
FROM unnest({among}) id
LEFT JOIN LATERAL (
  SELECT c.oid, c.xmin, relname, relnamespace, relfilenode, relreplident, relhassubclass, {kind} AS kind, {published_as} AS published_as
  FROM pg_class c WHERE c.oid = id ORDER BY c.xmax::text <> '0' LIMIT 1) c ON true,
LATERAL (SELECT c.kind <> 'NOT_REPLICATED', CASE WHEN id = ANY ({locked_exclusively}) THEN pg_relation_size(id) = 0 ELSE false END OFFSET 0)
  facts(described, is_empty),
LATERAL (
  SELECT array_to_json(array_agg(json_build_array(
           attnum, attname, atttypid::int4, atttypmod, {column} ->> 'type', CASE WHEN attcollation >= 16384 THEN attcollation::int4 ELSE 0 END,
           CASE WHEN {carried} THEN 'WAL' WHEN attgenerated = 's' THEN 'STORED' ELSE 'VIRTUAL' END,
           CASE WHEN NOT {carried} THEN (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = id AND adnum = attnum LIMIT 1) END,
           CASE WHEN NOT {carried} THEN ({locale}) END,
           CASE WHEN atthasmissing AND own THEN array_to_string(attmissingval, '') END))) AS list,
         -- VACUUM FULL updates a column that has a missing value. A default is made anew by any change of type, and by nothing else.
         bit_xor(hashtextextended(concat(attnum, ' ', coalesce(
           CASE WHEN atthasdef THEN (SELECT 'default ' || oid FROM pg_attrdef WHERE adrelid = id AND adnum = attnum LIMIT 1) END, xmin::text)), 0)) AS version,
         bool_or(own) AS own, bool_or(NOT {carried}) AS any_computed,
         -- The catalog already has the types of the columns that the transaction did not touch.
         array_agg(atttypid) FILTER (WHERE atttypid >= 16384 AND (own OR NOT {in_trigger}))
           || array_agg(attcollation) FILTER (WHERE attcollation >= 16384 AND (own OR NOT {in_trigger})) AS types
  FROM (SELECT DISTINCT ON (attnum) xmin, age(xmin) BETWEEN -100000000 AND 0 AS own, attnum, attname, atttypid, atttypmod, attcollation,
               attgenerated, attisdropped, atthasdef, atthasmissing, attmissingval
        FROM pg_attribute WHERE attrelid = id AND attnum > 0 AND described ORDER BY attnum, xmax::text <> '0') attribute
  WHERE NOT attisdropped) columns,
LATERAL (
  SELECT (array_agg((
           SELECT json_agg(json_build_array(
             indkey[i],
             CASE WHEN indclass[i] < 16384 THEN 'pg_catalog'
                  ELSE (SELECT (SELECT nspname FROM pg_namespace WHERE oid = opcnamespace) FROM pg_opclass WHERE oid = indclass[i]) END,
             (WITH RECURSIVE below(oid, depth) AS (
                SELECT atttypid, 0 FROM pg_attribute WHERE attrelid = id AND attnum = indkey[i]
                UNION ALL SELECT (SELECT typbasetype FROM pg_type WHERE oid = below.oid), depth + 1 FROM below WHERE oid <> 0)
              SELECT CASE depth WHEN 0 THEN '' ELSE format_type(oid, -1) END FROM below WHERE oid <> 0 ORDER BY depth DESC LIMIT 1)))
           FROM generate_series(0, indnkeyatts - 1) i)) FILTER (WHERE is_key))[1] AS key,
         array_remove(array_agg(substr(pg_get_indexdef(indexrelid), 1 + length(format('CREATE %sINDEX %I ON %s USING ',
           CASE WHEN indisunique THEN 'UNIQUE ' END, (parse_ident(indexrelid::regclass::text))[2], id::regclass)))) FILTER (WHERE NOT is_key), NULL) AS others
  FROM (SELECT indexrelid, indisunique, indkey, indclass, indnkeyatts,
               indimmediate AND CASE c.relreplident WHEN 'i' THEN indisreplident ELSE indisprimary END AS is_key
        FROM pg_index WHERE indrelid = id AND indisvalid AND indislive AND c.kind = 'TABLE'
          AND indexrelid::regclass::text <> indexrelid::text ORDER BY indexrelid) index) indexes
