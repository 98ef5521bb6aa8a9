-- PostgreSQL refuses SET UNLOGGED for a published table, and SET EXPRESSION for its virtual columns, so this
-- takes it out just before. At a command's start there is only its text to go by. A wrong guess does no harm:
-- watch.sql has these tables examined at the command's end, which publishes those that still belong.
#variable_conflict use_column
DECLARE
  _notes text := {name}.notes();
  _noted text := coalesce(current_setting(_notes, true), '');
  _text text;
  _each oid;
BEGIN
  GET DIAGNOSTICS _text = PG_CONTEXT;
  _text := coalesce(substring(_text FROM '\n(.*)'), current_query());
  -- The first of this command's two transactions hides the partition, and ends without any event. So its
  -- parents are closed in that one, and recopy.sql then describes them without it.
  IF _text ~* '\mdetach\M.*\mconcurrently\M' THEN
    PERFORM {name}.announce('Close', json_build_object('cause', 'DETACHING', 'detail', '', 'tables', array_agg(DISTINCT parent::int4)))
    FROM pg_class c, unnest(c.oid || {name}.ancestors(c.oid)) parent
    WHERE relkind = 'p' AND strpos(lower(_text), lower(replace(relname, '"', '""'))) > 0 AND pg_has_role(session_user, relowner, 'MEMBER')
      AND parent IN (SELECT oid FROM ({selected}) s WHERE relkind = 'p')
    HAVING count(*) > 0;
  END IF;
  IF _noted = 'busy' OR _text !~* '\mset\s+(unlogged|expression)\M' THEN
    RETURN;
  END IF;
  PERFORM set_config(_notes, 'busy', true);
  FOR _each IN
    WITH RECURSIVE named(oid, recurses) AS (
      SELECT c.oid, found[2] ~* 'expression'
      FROM regexp_matches(_text, '\malter\s+table\s+(?:if\s+exists\s+)?(?:only\s+)?((?:"[^"]*"|[^\s"*;])+)[^;]*\mset\s+(unlogged|expression)\M', 'gi') found,
           parse_ident(found[1], false) parts, pg_class c JOIN pg_namespace n ON n.oid = relnamespace
      WHERE relname = parts[cardinality(parts)]::name AND coalesce(nspname = parts[cardinality(parts) - 1]::name, true)
        -- The command's own check comes later, and no one may have us lock another's table.
        AND pg_has_role(session_user, relowner, 'MEMBER')
      UNION
      SELECT inhrelid, recurses FROM named JOIN pg_inherits ON inhparent = oid AND recurses)
    SELECT prrelid FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid WHERE pubname = '{name}' AND prrelid IN (SELECT oid FROM named)
  LOOP
    EXECUTE format('ALTER PUBLICATION {name} DROP TABLE ONLY %s', _each::regclass);
    PERFORM set_config(_notes || '_out', concat(current_setting(_notes || '_out', true), ' relation:', _each), true);
  END LOOP;
  PERFORM set_config(_notes, _noted, true);
EXCEPTION WHEN OTHERS THEN
  NULL; -- All of this is undone, and the command fares as it would have without it.
END
