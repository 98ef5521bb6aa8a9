-- The B-tree and hash indexes of some storage: the name, the table, the predicate and the keys. Only those are listed
-- that use nothing but PostgreSQL's own functions and operators, since their text is parsed again.
SELECT relname, indrelid::regclass::text, coalesce(pg_get_expr(indpred, indrelid), 'true'),
  ARRAY(
    SELECT concat('(', pg_get_indexdef(indexrelid, key, false), ')', ' COLLATE ' || nullif(indcollation[key - 1], 0)::regcollation)
    FROM generate_series(1, indnkeyatts) key ORDER BY key),
  pg_relation_size(indrelid)
FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_am a ON a.oid = relam
WHERE indrelid IN (SELECT to_regclass(unnest(?::text[]))) AND indisvalid AND amname IN ('btree', 'hash')
  AND NOT EXISTS (
    SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = indexrelid
      AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass, 'pg_type'::regclass, 'pg_opclass'::regclass))
ORDER BY 1
