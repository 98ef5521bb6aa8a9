-- Stops watching and publishing, and gives one table its own replica identity back. Returns whether it
-- should be called again. Locking one table in each transaction can deadlock with no one.
DECLARE
  watcher name;
  note record;
  heir name;
BEGIN
  FOR watcher IN SELECT evtname FROM pg_event_trigger JOIN pg_proc f ON f.oid = evtfoid WHERE pronamespace = '{name}'::regnamespace LOOP
    EXECUTE format('DROP EVENT TRIGGER %I', watcher);
  END LOOP;
  DROP PUBLICATION IF EXISTS {name};

  SELECT y.oid::regtype AS type, typname, obj_description(y.oid, 'pg_type') AS identity, c.oid::regclass AS owner INTO note
  FROM pg_type y JOIN pg_class c ON typname = 'identity_' || c.oid
  WHERE typnamespace = '{name}'::regnamespace LIMIT 1;
  IF NOT FOUND THEN
    RETURN false;
  END IF;

  -- Another publication of the table needs the identity as much as ours did. If it is Tidemark's, it takes the note over.
  SELECT pubname INTO heir FROM pg_publication p, pg_get_publication_tables(pubname) t
  WHERE (pubupdate OR pubdelete) AND t.relid IN (SELECT note.owner UNION SELECT pg_partition_ancestors(note.owner))
  ORDER BY pubname ~ '^tidemark_' DESC LIMIT 1;
  IF NOT FOUND THEN
    PERFORM {name}.lock_briefly(note.owner);
    BEGIN
      EXECUTE format('ALTER TABLE ONLY %s REPLICA IDENTITY %s', note.owner, note.identity);
    EXCEPTION WHEN undefined_object OR wrong_object_type THEN
      NULL; -- Its index is gone.
    END;
  ELSIF EXISTS (SELECT FROM pg_namespace JOIN pg_roles r ON r.oid = nspowner WHERE nspname = heir AND heir ~ '^tidemark_' AND rolsuper)
      AND to_regtype(format('%I.%I', heir, note.typname)) IS NULL THEN
    EXECUTE format('ALTER TYPE %s SET SCHEMA %I', note.type, heir);
    RETURN true;
  END IF;
  EXECUTE format('DROP TYPE %s CASCADE', note.type);
  RETURN true;
END
