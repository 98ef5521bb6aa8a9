-- The types and collations that an initial sync has created in a database that was empty, in the order in which they
-- can be dropped: each comes before those that it is built from.
SELECT keyword, format('%I.%I', nspname, name)
FROM (
  SELECT 'TYPE', y.tableoid, y.oid, typname, typnamespace FROM pg_type y LEFT JOIN pg_class c ON c.oid = typrelid
  WHERE typtype IN ('e', 'd', 'r') OR relkind = 'c'
  UNION ALL
  SELECT 'COLLATION', tableoid, oid, collname, collnamespace FROM pg_collation) own(keyword, class, oid, name, schema)
JOIN pg_namespace n ON n.oid = schema
WHERE nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'tidemark', 'tidemark_data')
  AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = class AND objid = own.oid AND deptype = 'e')
ORDER BY own.oid DESC
