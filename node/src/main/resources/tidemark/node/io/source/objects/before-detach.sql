-- Runs at the start of ALTER TABLE, with the arguments of before-ddl.sql. The first transaction of DETACH CONCURRENTLY
-- hides the partition, and ends without an event. So this closes the parent, which only the text can name. Keywords
-- have one spelling, but names and comments have many: unless the text is of a plain form, this closes all of the
-- user's partitioned tables. They open again without a copy.
DECLARE
  command text COLLATE "C" := current_query();
  gap text := $gap$(?:\s|--[^\n\r]*\n|/\*(?:[^*]*[^*/])?\*/)*$gap$;
  identifier text := '(?:\w+|"\w+")';
  parts name[];
  parents int4[];
BEGIN
  -- No function can run that command.
  IF $2 <> 'ALTER TABLE' OR strpos($3, chr(10)) > 0
    OR command !~* '\mdetach\M.*\mpartition\M.*\mconcurrently\M' THEN
    RETURN;
  END IF;
  parts := parse_ident(
    (regexp_match(
       command,
       format(
         '^%1$salter\s+table\s+(?:if\s+exists\s+)?(?:only\s+)?(%2$s(?:\.%2$s)?)'
         '\s+detach\s+partition\s+%2$s(?:\.%2$s)?\s+concurrently[\s;]*%1$s$',
         gap, identifier),
       'i'))[1]);
  SELECT array_agg(c.oid::int4) INTO parents FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
  WHERE relkind = 'p' AND pg_has_role(session_user, relowner, 'MEMBER')
    AND CASE cardinality(parts)
      WHEN 2 THEN nspname = parts[1] AND relname = parts[2]
      -- Our own path has the wrong "$user", and schemas that the user may not see.
      WHEN 1 THEN relname = parts[1] AND (nspname = ANY ($1) OR nspname IN (session_user, current_setting('role')))
      ELSE true END;
  IF parts IS NOT NULL AND cardinality(parents) = 1 THEN
    -- Wait as the command would, since another table may have the name by then.
    BEGIN
      parents := ARRAY[{name}.lock_for_command(parents[1]::oid, 'SHARE UPDATE EXCLUSIVE', false, $4, session_user)::int4];
    EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name THEN
      NULL; -- The installer may not lock it, or no table of the user's has the name any more. The command decides.
    END;
  END IF;
  IF parents IS NOT NULL AND {is_installed} THEN
    -- The first message keeps a description from before that commit from opening a parent again. The second gives the
    -- reason.
    PERFORM {name}.announce(
      'Ddl',
      json_build_object(
        'origin', 'TRIGGER', 'command', 'ALTER TABLE', 'snapshot', {snapshot},
        'accepted', {name}.accepted(),
        'relations', (
          SELECT json_agg(json_build_object('id', id, 'kind', 'INVISIBLE', 'parents', '{}'::int[]))
          FROM unnest(parents) id)));
    PERFORM {name}.announce('Close', json_build_object('tables', parents, 'cause', 'DETACHING', 'detail', ''));
  END IF;
END
