-- Each partitioned table, and each table that others inherit from, as the JSON of a Parent record.
WITH RECURSIVE parents AS (
  SELECT * FROM ({selected}) c
  WHERE oid = ANY ({among}) AND relpersistence = 'p' AND (relkind = 'p' OR relkind = 'r' AND EXISTS (
    SELECT FROM pg_inherits JOIN pg_class child ON child.oid = inhrelid WHERE inhparent = c.oid AND child.relpersistence <> 't'))
), below(parent, member) AS (
  SELECT oid, oid FROM parents
  UNION
  SELECT parent, inhrelid FROM below JOIN pg_inherits ON inhparent = member AND NOT inhdetachpending
), members AS (
  SELECT parent, json_agg(member::int4 ORDER BY member) AS members FROM below WHERE member IN (SELECT t.oid FROM ({tables}) t) GROUP BY parent
)
SELECT json_build_object(
  'id', p.oid::int4, 'schema', p.nspname, 'name', p.relname,
  'columns', (SELECT coalesce(json_agg({column} ORDER BY attnum), '[]') FROM pg_attribute WHERE attrelid = p.oid AND attnum > 0 AND NOT attisdropped),
  'members', coalesce(members, '[]'))
FROM parents p LEFT JOIN members ON parent = p.oid
ORDER BY p.nspname, p.relname
