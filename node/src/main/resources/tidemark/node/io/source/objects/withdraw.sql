-- Stops watching and publishing, and gives one table its own replica identity back. Returns whether it
-- should be called again. Locking one table in each transaction can deadlock with no one.
DECLARE
  watcher name;
  noted oid;
BEGIN
  IF EXISTS (SELECT FROM pg_publication WHERE pubname = ANY ({publication_names})) THEN
    PERFORM {name}.run_own_ddl('DROP PUBLICATION IF EXISTS ' || array_to_string({publication_names}, ', '), true);
    RETURN true;
  END IF;
  FOR watcher IN
  SELECT evtname FROM pg_event_trigger JOIN pg_proc f ON f.oid = evtfoid WHERE pronamespace = '{name}'::regnamespace
  LOOP
    EXECUTE format('DROP EVENT TRIGGER %I', watcher);
  END LOOP;
  SELECT c.oid INTO noted FROM pg_class c
  WHERE CASE WHEN relkind = 'r' AND relpersistence <> 't' THEN {name}.identity_note(c.oid) IS NOT NULL END
    AND pg_has_role(relowner, 'USAGE')
    AND NOT EXISTS (SELECT FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid
                    WHERE prrelid = c.oid AND pubname ^@ 'tidemark_' AND (pubupdate OR pubdelete))
  LIMIT 1;
  IF noted IS NOT NULL THEN
    PERFORM {name}.restore_identity(noted);
  END IF;
  RETURN noted IS NOT NULL;
END
