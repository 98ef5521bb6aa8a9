-- Whether "include" and "exclude" select the relation {relation}. What they say of a parent holds for all below it.
(WITH RECURSIVE above(oid) AS (
   SELECT {relation} UNION SELECT unnest(ARRAY(SELECT inhparent FROM pg_inherits WHERE inhrelid = above.oid)) FROM above)
 SELECT bool_or(name LIKE ANY ({included})) AND NOT bool_or(name LIKE ANY ({excluded}))
 FROM above, LATERAL (SELECT concat(nspname, '.', relname) FROM pg_class a JOIN pg_namespace s ON s.oid = a.relnamespace
                      WHERE a.oid = above.oid OFFSET 0) named(name))
