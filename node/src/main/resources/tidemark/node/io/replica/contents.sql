-- The tables, views and types in this database that belong neither to PostgreSQL nor to an extension.
SELECT name
FROM (
  SELECT 'pg_class'::regclass, oid, relnamespace, oid::regclass::text FROM pg_class
  WHERE relkind IN ('r', 'p', 'v', 'm', 'f', 'c')
  UNION ALL
  SELECT 'pg_type'::regclass, oid, typnamespace, oid::regtype::text FROM pg_type
  WHERE typtype IN ('e', 'd', 'r')) found(class, oid, namespace, name)
JOIN pg_namespace n ON n.oid = namespace
WHERE nspname !~ '^pg_' AND nspname <> 'information_schema'
  AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = class AND objid = found.oid AND deptype = 'e')
ORDER BY name
