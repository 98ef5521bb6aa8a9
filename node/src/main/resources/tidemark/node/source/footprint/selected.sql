-- The relations that "include" and "exclude" select. What is said of a parent holds for all below it.
-- Each is judged by itself, so that asking about a few, as every DDL command does, costs little in a large schema.
SELECT c.oid, n.nspname, c.relname, c.relkind, c.relpersistence, c.relreplident
FROM pg_class c, LATERAL (SELECT nspname FROM pg_namespace WHERE oid = c.relnamespace OFFSET 0) n
WHERE c.relkind IN ('r', 'p', 'f') AND n.nspname !~ '^pg_' AND n.nspname <> 'information_schema'
  AND (WITH RECURSIVE above(oid) AS (
         SELECT c.oid UNION SELECT unnest(ARRAY(SELECT inhparent FROM pg_inherits WHERE inhrelid = above.oid)) FROM above)
       SELECT bool_or(name LIKE ANY ({included})) AND NOT bool_or(name LIKE ANY ({excluded}))
         AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e')
       FROM above, LATERAL (SELECT concat(nspname, '.', relname) FROM pg_class a JOIN pg_namespace s ON s.oid = a.relnamespace
                            WHERE a.oid = above.oid OFFSET 0) named(name))
