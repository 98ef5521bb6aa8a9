-- Runs at the start of ALTER TABLE and DROP INDEX, for the three commands that cannot wait for their end. $1 is the caller's
-- search path, $2 the command's tag, $3 the call stack, and $4 the caller's lock timeout.
-- A trigger is not told what such a command is about, so this reads its text. That only ever closes a table:
-- a wrong guess costs a new copy, and never a wrong answer.
#variable_conflict use_column
DECLARE
  _text text := coalesce(substring($3 FROM '\n(.*)'), ''); -- The first line is the trigger itself.
  _table oid;
  _locking text;
  _until timestamptz := clock_timestamp() + interval '1 s';
BEGIN
  _text := CASE WHEN _text = '' THEN current_query()
                WHEN _text ^@ 'SQL function "' THEN (SELECT string_agg(prosrc, ';') FROM pg_proc WHERE proname = split_part(_text, '"', 2))
                ELSE regexp_replace(_text, '^SQL statement "(.*?)"\n(?:PL/|SQL function).*$', '\1') END;
  IF {name}.is_own_ddl() THEN
    RETURN;
  END IF;
  -- Comments and strings become blanks, and quoted names stay as they are. Each match is marked first, to tell the two apart.
  _text := regexp_replace(_text, 
    $pattern$("[^"]*")|--[^\n]*\n|/\*(?:[^*]|\*(?!/))*\*/|\m[eE]'(?:[^'\\]|\\.|'')*'|'[^']*'$pattern$ || (
      SELECT coalesce(string_agg(format('|[$]%1$s[$](?:[^$]|[$](?!%1$s[$]))*[$]%1$s[$]', tag), ''), '')
      FROM (SELECT DISTINCT found[1] FROM regexp_matches(_text, '[$]([[:alpha:]_]\w*|)[$]', 'g') found LIMIT 50) dollar_quotes(tag)),
    chr(1) || '\1', 'g');
  _text := replace(replace(_text, chr(1) || '"', '"'), chr(1), ' ');

  FOR _table IN
    -- Both patterns capture the name second. Only for SET EXPRESSION does the first capture, ONLY, matter.
    WITH RECURSIVE named(oid, action, recurses) AS (
      SELECT c.oid, lower(coalesce(found[3], 'drop index')), found[1] IS NULL
      FROM (SELECT regexp_matches(_text, '\malter\s+table\s+(?:if\s+exists\s+)?(only\M\s*\(?\s*)?((?:"[^"]*"|\s*\.\s*|[^\s"*;.()])+)[^;]*'
                                         '\m(unlogged|expression(?=\s+as)|detach(?=[^;]*\mconcurrently))\M', 'gi')
            UNION ALL SELECT regexp_matches(_text, '\mdrop\s+index\s+concurrently\s+(if\s+exists\s+)?((?:"[^"]*"|\s*\.\s*|[^\s";.])+)', 'gi')
           ) matches(found), parse_ident(found[2], false) parts, LATERAL (
        -- The first of that name in the search path. Our own path has the wrong "$user", so that schema counts too.
        SELECT c.oid, relowner, nspname, rank() OVER (ORDER BY array_position($1, nspname)) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE relname = parts[cardinality(parts)]::name AND coalesce(nspname = parts[cardinality(parts) - 1]::name, true)) c
      -- The command's own check of ownership comes later.
      WHERE (rank = 1 OR nspname IN (session_user, current_setting('role'))) AND pg_has_role(session_user, relowner, 'MEMBER')
      UNION
      SELECT inhrelid, action, true FROM named JOIN pg_inherits ON inhparent = oid AND action = 'expression' AND recurses)
    SELECT c.oid FROM named JOIN pg_class c ON c.oid = coalesce((SELECT indrelid FROM pg_index WHERE indexrelid = named.oid AND indisreplident), named.oid)
    WHERE CASE action WHEN 'detach' THEN relkind = 'p'
                      WHEN 'drop index' THEN $2 = 'DROP INDEX' AND relkind = 'r' AND {published_as} <> 0
                      WHEN 'expression' THEN EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated = 'v')
                        OR _text ~* '\mgenerated\M[^;]*\mexpression\s+as' -- The same command may add the column.
                      ELSE relkind = 'r' AND relpersistence = 'p' END
      AND (action = 'drop index') = ($2 = 'DROP INDEX')
      AND c.oid::regclass::text !~ '^\d+$' -- An old snapshot still shows a table that has been dropped.
    UNION
    -- An old snapshot does not see a newer table or name, but the name still leads to it.
    SELECT to_regclass(concat(quote_ident(schema) || '.', found[1]))
    FROM regexp_matches(_text, '\malter\s+table\s+(?:if\s+exists\s+)?(?:only\s+)?((?:"[^"]*"|[^\s"*;()])+)[^;]*\mset\s+unlogged\M', 'gi') found,
         unnest(CASE WHEN cardinality(parse_ident(found[1], false)) > 1 THEN '{NULL}' ELSE $1 END) schema,
         to_regclass(concat(quote_ident(schema) || '.', found[1])) newer
    WHERE current_setting('transaction_isolation') <> 'read committed' AND newer IS NOT NULL AND NOT EXISTS (
      SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = newer AND format('%I.%I', nspname, relname) = newer::text)
      AND has_table_privilege(session_user, newer, 'TRUNCATE')
  LOOP
    IF $2 = 'DROP INDEX' THEN
      -- DROP INDEX CONCURRENTLY commits the loss of a replica identity long before its end, and refuses to run in a transaction
      -- that has written anything. So this lock asks Tidemark's own connection to take the table out of the publication.
      PERFORM pg_try_advisory_xact_lock_shared({request_lock}, _table::int4);
      WHILE clock_timestamp() < _until AND (SELECT {published_as} <> 0 FROM pg_class c WHERE oid = _table) LOOP
        PERFORM pg_sleep(0.01);
      END LOOP;
    ELSIF (SELECT relkind = 'p' FROM pg_class WHERE oid = _table LIMIT 1) THEN
      -- The first transaction of DETACH CONCURRENTLY hides the partition, and ends without an event.
      -- The first notice keeps a description from before that commit from opening the parent again. The second gives the reason.
      PERFORM {name}.announce('Ddl', json_build_object('origin', 'TRIGGER', 'command', $2, 'snapshot', {snapshot},
        'relations', json_build_array(json_build_object('id', _table::int4, 'kind', 'INVISIBLE', 'parents', '{}'::int[]))));
      PERFORM {name}.announce('Close', json_build_object('tables', ARRAY[_table::int4], 'cause', 'DETACHING', 'detail', ''));
    ELSE
      -- PostgreSQL refuses SET UNLOGGED for a published table, and SET EXPRESSION for its virtual columns.
      -- First wait as the command would: for the same lock, under the same timeout, and for whichever table then has the name.
      _locking := _table::regclass;
      PERFORM set_config('lock_timeout', $4, true);
      EXECUTE format('LOCK ONLY %s IN ACCESS EXCLUSIVE MODE /* as the command will */', _locking);
      _table := _locking::regclass;
      _locking := NULL;
      PERFORM {name}.suspend_publishing(_table);
    END IF;
  END LOOP;
EXCEPTION WHEN OTHERS THEN
  -- All of this is undone, and the command fares as it would have without it.
  IF _locking IS NOT NULL AND SQLSTATE IN ('55P03', '40P01') THEN
    RAISE; -- As the command's own wait would have ended.
  END IF;
END
