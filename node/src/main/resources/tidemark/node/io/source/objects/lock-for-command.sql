-- Locks the table $1 in the mode $2, and with $3 its children, as the user's command is about to: under the user's lock
-- timeout $4, and whichever table has the name once the wait is over. Returns that table.
-- By then the name may be a view's, and LOCK goes on to the view's tables with our rights. So this raises 42501, which
-- gives the locks back, if it has locked a relation that is not the role $5's.
DECLARE
  name text := $1::regclass;
  lock_mode text := CASE $2 WHEN 'ACCESS EXCLUSIVE' THEN 'AccessExclusiveLock' ELSE 'ShareUpdateExclusiveLock' END;
  held oid[] := ARRAY(
    SELECT relation FROM pg_lock_status() WHERE pid = pg_backend_pid() AND locktype = 'relation' AND mode = lock_mode);
BEGIN
  PERFORM set_config('lock_timeout', $4, true);
  EXECUTE format('LOCK %s%s IN %s MODE /* as the command will */', CASE WHEN NOT $3 THEN 'ONLY ' END, name, $2);
  IF EXISTS (
    SELECT FROM pg_lock_status() LEFT JOIN pg_class c ON c.oid = relation
    WHERE pid = pg_backend_pid() AND locktype = 'relation' AND mode = lock_mode AND relation <> ALL (held)
      -- An old snapshot may not show the owner.
      AND NOT coalesce(
        pg_has_role($5, relowner, 'MEMBER') OR has_table_privilege($5, relation, 'TRUNCATE'),
        false)) THEN
    RAISE insufficient_privilege;
  END IF;
  RETURN name::regclass;
END
