-- The tables whose replica identity index their owner is about to drop concurrently; see before-ddl.sql. Anyone can take
-- such a lock, so only that of a member of the owner counts.
SELECT c.oid FROM pg_locks l JOIN pg_class c ON c.oid = l.objid JOIN pg_stat_activity a USING (pid)
WHERE locktype = 'advisory' AND (l.classid::int8 & 65535, l.objsubid) = ({request_lock}, 2)
  AND a.datname = current_database() AND pg_has_role(a.usesysid, relowner, 'MEMBER')
