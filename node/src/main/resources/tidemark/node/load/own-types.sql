-- The types that a copy has made in a database that was empty, each before those it is built from.
SELECT format('%I.%I', nspname, typname)
FROM pg_type y JOIN pg_namespace n ON n.oid = typnamespace LEFT JOIN pg_class c ON c.oid = typrelid
WHERE (typtype IN ('e', 'd', 'r') OR relkind = 'c')
  AND nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'tidemark_data')
  AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_type'::regclass AND objid = y.oid AND deptype = 'e')
ORDER BY y.oid DESC
