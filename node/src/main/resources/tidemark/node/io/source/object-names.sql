-- For each ObjectKind in the first parameter, with an earlier NameDigest in the other two: whether all objects of that
-- digest still have their names; the highest OID; and the hash of all names. Temporary objects and TOAST tables are left
-- out: they come and go all the time, and a value that names one closes its table. So are a replica's own, which a
-- switchover drops while it is followed.
-- If any set of today's objects has the earlier hash, the others are new. Which those are is only a guess: the ones with
-- higher OIDs, or else, since OIDs wrap around, any number of the ones that were created last.
WITH asked(kind, last_oid, earlier) AS (SELECT * FROM unnest(?::text[], ?::int8[], ?::int8[])),
named AS MATERIALIZED (
  SELECT kind, catalog, object.oid, writer, hashtextextended(concat_ws(' ', object.oid, nspname, name) COLLATE "C", 0) AS hash
  FROM asked,
    LATERAL (
      SELECT tableoid, xmin, oid, relname, relnamespace FROM pg_class WHERE kind = 'RELATION'
      UNION ALL SELECT tableoid, xmin, oid, typname, typnamespace FROM pg_type WHERE kind = 'TYPE'
      UNION ALL SELECT tableoid, xmin, oid, proname, pronamespace FROM pg_proc WHERE kind = 'FUNCTION'
      UNION ALL SELECT tableoid, xmin, oid, oprname, oprnamespace FROM pg_operator WHERE kind = 'OPERATOR'
      UNION ALL SELECT tableoid, xmin, oid, collname, collnamespace FROM pg_collation WHERE kind = 'COLLATION'
      UNION ALL SELECT tableoid, xmin, oid, cfgname, cfgnamespace FROM pg_ts_config WHERE kind = 'TEXT_SEARCH'
      UNION ALL SELECT tableoid, xmin, oid, dictname, dictnamespace FROM pg_ts_dict WHERE kind = 'TEXT_SEARCH'
      UNION ALL SELECT tableoid, xmin, oid, nspname, oid FROM pg_namespace WHERE kind = 'SCHEMA'
    ) object(catalog, writer, oid, name, schema)
    LEFT JOIN pg_namespace n ON n.oid = schema
  WHERE (nspname ^@ 'pg_t' OR nspname IN ('tidemark', 'tidemark_data')) IS NOT TRUE)
SELECT asked.kind,
  CASE
    WHEN earlier IN (0, coalesce(bit_xor(hash) FILTER (WHERE oid::int8 <= last_oid), 0)) THEN true
    ELSE earlier IN (
      SELECT bit_xor(hash) OVER (ORDER BY created DESC, oid)
      FROM named each_object,
        -- Altering an object replaces its row, but seldom all rows of its dependencies.
        LATERAL (
          SELECT max((pg_snapshot_xmax(pg_current_snapshot())::text::int8 - id::text::int8) & 4294967295)
          FROM (SELECT writer UNION ALL SELECT xmin FROM pg_depend WHERE classid = catalog AND objid = each_object.oid) writers(id)
        ) ids_ago(created)
      WHERE each_object.kind = asked.kind) END,
  coalesce(max(oid::int8), 0), coalesce(bit_xor(hash), 0)
FROM asked LEFT JOIN named USING (kind)
GROUP BY asked.kind, last_oid, earlier
