-- One row for each object in the schemas that match the pattern, with all of its definition but its OID.
WITH schemas AS (SELECT oid, nspname, nspowner, nspacl FROM pg_namespace WHERE nspname ~ '{schemas}'),
described(name, definition) AS (
  SELECT 'schema ' || nspname, concat_ws(' ', nspowner::regrole, ARRAY(SELECT unnest(nspacl)::text ORDER BY 1)) FROM schemas
  UNION ALL
  SELECT 'function ' || p.oid::regprocedure,
    concat_ws(' ', proowner::regrole, ARRAY(SELECT unnest(coalesce(proacl, acldefault('f', proowner)))::text ORDER BY 1),
      pg_get_functiondef(p.oid))
  FROM pg_proc p JOIN schemas n ON n.oid = pronamespace
  UNION ALL
  SELECT format('relation %s.%s', nspname, relname),
    concat_ws(E'\n', relkind, relpersistence, relowner::regrole, reloptions,
      ARRAY(SELECT unnest(coalesce(relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner)))::text ORDER BY 1),
      (SELECT string_agg(
          concat_ws(' ', attname, format_type(atttypid, atttypmod), attnotnull, attstorage, attacl, pg_get_expr(adbin, adrelid)),
          E'\n' ORDER BY attnum)
       FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
       WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped),
      (SELECT string_agg(pg_get_constraintdef(oid), E'\n' ORDER BY pg_get_constraintdef(oid)) FROM pg_constraint WHERE conrelid = c.oid),
      (SELECT string_agg(concat_ws(' ', tgenabled, pg_get_triggerdef(oid)), E'\n' ORDER BY tgname) FROM pg_trigger WHERE tgrelid = c.oid),
      (SELECT ftoptions FROM pg_foreign_table WHERE ftrelid = c.oid),
      CASE WHEN relkind IN ('v', 'm') THEN pg_get_viewdef(c.oid) END)
  FROM pg_class c JOIN schemas n ON n.oid = relnamespace WHERE relkind <> 'i'
  UNION ALL
  -- The names of indexes are partly random.
  SELECT regexp_replace(pg_get_indexdef(c.oid), '^CREATE (UNIQUE )?INDEX [^ ]+', '\1index'), ''
  FROM pg_class c JOIN schemas n ON n.oid = relnamespace WHERE relkind = 'i'
  UNION ALL
  SELECT 'type ' || t.oid::regtype, concat_ws(' ', typtype, typowner::regrole, typoutput, typacl)
  FROM pg_type t JOIN schemas n ON n.oid = typnamespace WHERE typrelid = 0 AND typelem = 0
  UNION ALL
  SELECT 'event trigger ' || evtname, concat_ws(' ', evtevent, evtfoid::regproc, evtenabled, evttags)
  FROM pg_event_trigger JOIN pg_proc f ON f.oid = evtfoid JOIN schemas n ON n.oid = pronamespace
  UNION ALL
  SELECT 'publication ' || pubname, (to_jsonb(p) - 'oid')::text FROM pg_publication p WHERE pubname ~ '{schemas}')
SELECT name || ': ' || definition FROM described
