-- The relations that "include" and "exclude" select. What is said of a parent holds for all below it.
WITH RECURSIVE named(oid, excluded) AS (
  SELECT c.oid, name LIKE ANY ({excluded})
  FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace, concat(nspname, '.', relname) name
  WHERE relkind IN ('r', 'p', 'f') AND name LIKE ANY ({included} || {excluded})
  UNION
  SELECT inhrelid, excluded FROM named JOIN pg_inherits ON inhparent = oid
)
SELECT c.oid, n.nspname, c.relname, c.relkind, c.relpersistence, c.relreplident
FROM (SELECT oid FROM named GROUP BY oid HAVING NOT bool_or(excluded)) chosen
JOIN pg_class c USING (oid) JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE n.nspname !~ '^pg_' AND n.nspname <> 'information_schema'
  AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e')
