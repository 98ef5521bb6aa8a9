-- The source's relations that readers of the replica should find, each as the JSON of a SourceRelation record.
-- It reads catalogs only, so it takes no lock and all of it is as of the snapshot.
WITH RECURSIVE relations AS MATERIALIZED (
  SELECT oid, nspname, relname, relkind FROM ({selected}) s WHERE relkind IN ('r', 'p') AND relpersistence = 'p'
), below(top, member) AS (
  SELECT oid, oid FROM relations
  UNION
  SELECT top, inhrelid FROM below JOIN pg_inherits ON inhparent = member AND NOT inhdetachpending
), members AS (
  SELECT top, json_agg(member::int4) AS members FROM below JOIN relations ON oid = member AND relkind = 'r' GROUP BY top
)
SELECT json_build_object(
  'id', r.oid::int4, 'schema', nspname, 'name', relname, 'members', coalesce(members, '[]'),
  'columns', ARRAY(SELECT json_build_object('name', attname, 'type_oid', atttypid::int4, 'type_modifier', atttypmod)
                   FROM pg_attribute WHERE attrelid = r.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum))
FROM relations r LEFT JOIN members ON top = r.oid
