-- Gives the table $1 the replica identity $2, which is DEFAULT, FULL or NOTHING, and notes $3 as the one to give back.
-- $4 is as $3 of prepare.sql.
-- The note is the comment on the table's array type. It goes when the table does, pg_dump leaves it out, and a second
-- Tidemark on the same source finds it too.
DECLARE
  note text := 'Before Tidemark, the replica identity of this table was ' || $3;
BEGIN
  IF $4 THEN
    PERFORM {name}.lock_briefly($1, 'ACCESS EXCLUSIVE');
  ELSE
    EXECUTE format('LOCK ONLY %s IN ACCESS EXCLUSIVE MODE NOWAIT', $1::regclass);
  END IF;
  PERFORM {name}.run_own_ddl(
    format('ALTER TABLE ONLY %1$s REPLICA IDENTITY %2$s; COMMENT ON TYPE %1$s[] IS %3$L', $1::regclass, $2, note),
    $4 OR NOT has_table_privilege('pg_class', 'UPDATE'));
EXCEPTION WHEN lock_not_available THEN
  RAISE; -- The next handler takes all of class 55.
WHEN SQLSTATE 'TM004' OR object_not_in_prerequisite_state OR object_in_use THEN
  -- ALTER TABLE would fire the user's trigger, or refuses the table, as it does while a partition is being detached.
  IF NOT has_table_privilege('pg_class', 'UPDATE') THEN
    RAISE;
  END IF;
  EXECUTE format('LOCK ONLY %s IN ACCESS EXCLUSIVE MODE NOWAIT', $1::regclass);
  -- The last resort of a superuser, who must not let the next UPDATE fail.
  -- These are the catalog rows that the two commands would have written.
  UPDATE pg_class SET relreplident = lower(left($2, 1))::"char" WHERE oid = $1;
  IF NOT FOUND THEN
    RAISE; -- The table is newer than the snapshot.
  END IF;
  UPDATE pg_index SET indisreplident = false WHERE indrelid = $1 AND indisreplident;
  DELETE FROM pg_description WHERE (classoid, objoid) = ('pg_type'::regclass, ($1::regclass || '[]')::regtype);
  INSERT INTO pg_description SELECT ($1::regclass || '[]')::regtype, 'pg_type'::regclass, 0, note
  WHERE note IS NOT NULL;
END
