-- The objects that a promotion makes under the same names, each with its OID.
SELECT type || ' ' || identity, id::int4
FROM (
  SELECT tableoid, oid FROM pg_class
  WHERE relkind IN ('r', 'p', 'v', 'm', 'S') AND relpersistence <> 't' AND NOT relnamespace = ANY ({ours})
  UNION ALL SELECT tableoid, oid FROM pg_proc WHERE NOT pronamespace = ANY ({ours})
  UNION ALL SELECT tableoid, oid FROM pg_type y
  WHERE NOT typnamespace = ANY ({ours})
    AND (typtype IN ('e', 'd', 'r') OR (SELECT relkind = 'c' FROM pg_class WHERE oid = y.typrelid))
  UNION ALL SELECT tableoid, oid FROM pg_collation WHERE NOT collnamespace = ANY ({ours})
  UNION ALL SELECT tableoid, oid FROM pg_operator WHERE NOT oprnamespace = ANY ({ours})
  UNION ALL SELECT tableoid, oid FROM pg_constraint WHERE contypid <> 0 AND NOT connamespace = ANY ({ours})
  UNION ALL SELECT tableoid, oid FROM pg_cast
  UNION ALL SELECT tableoid, oid FROM pg_extension
  UNION ALL SELECT tableoid, oid FROM pg_namespace WHERE NOT oid = ANY ({ours})) objects(class, id),
  pg_identify_object(class, id, 0)
-- The schema that began as "public" keeps its OID under any name.
WHERE id >= 16384 OR (class, id) = ('pg_namespace'::regclass, 2200)
