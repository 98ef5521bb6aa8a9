-- Runs at the start of ALTER TABLE and DROP INDEX, for the commands that need a table unpublished first. $1 is the
-- caller's search path, $2 the command's tag, $3 the call stack, and $4 the caller's lock timeout. A trigger is not
-- told what such a command is about, so this reads its text. That only ever closes a table: a wrong guess costs a
-- resync, and never a wrong answer.
#variable_conflict use_column
DECLARE
  _text text := coalesce(substring($3 FROM '\n(.*)'), ''); -- The first line is the trigger itself.
  -- Whose tables the text may name. It is a routine's owner only where nobody else can have written that text.
  _role name := CASE
    WHEN $2 = 'ALTER TABLE'
      AND (_text ^@ 'SQL function "'
        OR _text ^@ 'SQL statement "' AND strpos(_text, E'"\nPL/') > 0
          AND strpos(split_part(_text, E'"\nPL/', 1), E'\nSQL ') = 0)
      AND EXISTS (SELECT FROM pg_event_trigger WHERE evtname = '{name}_caller' AND evtenabled = 'A')
      THEN coalesce(nullif(current_setting('{name}.caller', true), '')::name, session_user)
    ELSE session_user END;
  -- A dot for each ALTER TABLE of the client's query string so far, after the time of that string. It is set here, where no
  -- error undoes it.
  _time text := extract(epoch FROM statement_timestamp()) || ':';
  _counted text := CASE WHEN _text = '' AND $2 = 'ALTER TABLE' THEN set_config(
    '{name}.altering',
    CASE WHEN current_setting('{name}.altering', true) ^@ _time THEN current_setting('{name}.altering') ELSE _time END || '.',
    false) END;
  _table oid;
  _action text;
  _recurses boolean;
  _locking boolean := false;
  _locked_before oid[];
  _fresh boolean := current_setting('transaction_isolation') = 'read committed';
  _until timestamptz := clock_timestamp() + interval '10 s';
BEGIN
  _text := CASE
    WHEN _text = '' THEN current_query()
    WHEN _text ^@ 'SQL function "'
      THEN (SELECT string_agg(prosrc, ';') FROM pg_proc
            WHERE proname = split_part(_text, '"', 2)
              AND (pg_has_role(session_user, _role, 'MEMBER') OR pg_has_role(proowner, _role, 'MEMBER')))
    ELSE regexp_replace(_text, '^SQL statement "(.*?)"\n(?:PL/|SQL function).*$', '\1') END;
  IF {name}.is_own_ddl() THEN
    RETURN;
  END IF;
  -- Comments and strings become blanks, and quoted names stay as they are. Each match is marked first, to tell the two
  -- apart.
  _text := regexp_replace(
    _text,
    $pattern$("[^"]*")|--[^\n]*\n|/\*(?:[^*]|\*(?!/))*\*/|\m[eE]'(?:[^'\\]|\\.|'')*'|'[^']*'$pattern$
      || (
        SELECT coalesce(string_agg(format('|[$]%1$s[$](?:[^$]|[$](?!%1$s[$]))*[$]%1$s[$]', tag), ''), '')
        FROM (
          SELECT DISTINCT found[1] FROM regexp_matches(_text, '[$]([[:alpha:]_]\w*|)[$]', 'g') found
          LIMIT 50) dollar_quotes(tag)),
    chr(1) || '\1', 'g');
  _text := replace(replace(_text, chr(1) || '"', '"'), chr(1), ' ');
  -- Later statements get their own turn, unless the count may be too low, or a comment or string was not understood.
  IF _counted IS NOT NULL AND current_query() !~* '\m(rollback|abort|reset\s+all|event_triggers)\M'
    AND _text !~ '[*]/|''' THEN
    _text := (
      SELECT string_agg(statement, ';')
      FROM (
        SELECT found[1] FROM regexp_matches(_text, '(?:"[^"]*"|[^;"])+', 'g') found
        WHERE found[1] ~* '^\s*alter\s+table\M' LIMIT length(_counted) - length(_time)) begun(statement));
  END IF;

  FOR _table, _action, _recurses IN
  -- Both patterns capture the name second. Only for SET EXPRESSION does the first capture, ONLY, matter.
  SELECT target, action, bool_or(action = 'expression' AND found[1] IS NULL)
  FROM (
      SELECT regexp_matches(
        _text,
        '\malter\s+table\s+(?:if\s+exists\s+)?(only\M\s*\(?\s*)?((?:"[^"]*"|\s*\.\s*|[^\s"*;.()])+)[^;]*'
        '\m(set\s+unlogged|expression(?=\s+as))\M',
        'gi')
      UNION ALL SELECT regexp_matches(
        _text, '\mdrop\s+index\s+concurrently\s+(if\s+exists\s+)?((?:"[^"]*"|\s*\.\s*|[^\s";.])+)',
        'gi')) matches(found),
    lower(coalesce(found[3], 'drop index')) action, parse_ident(found[2], false) parts,
    LATERAL (
      -- The first of that name in the search path. Our own path has the wrong "$user", so that schema counts too.
      SELECT oid, nspname, rank() OVER (ORDER BY array_position($1, nspname))
      FROM (
        -- The command goes by the latest names. An old snapshot shows former ones, and lacks newer ones.
        SELECT c.oid, nspname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE relname = parts[cardinality(parts)]::name
          AND coalesce(nspname = parts[cardinality(parts) - 1]::name, true)
          AND (_fresh OR relpersistence = 't' OR c.oid::regclass::text = format('%I.%I', nspname, relname))
        UNION
        SELECT latest, nspname
        FROM unnest(
            CASE WHEN cardinality(parts) > 1 THEN ARRAY[parts[cardinality(parts) - 1]::name] ELSE $1 END) nspname,
          LATERAL (
            SELECT CASE
              WHEN NOT _fresh AND has_schema_privilege(to_regnamespace(quote_ident(nspname))::oid, 'USAGE')
                THEN to_regclass(format('%I.%I', nspname, parts[cardinality(parts)]))::oid END) resolved(latest)
        WHERE latest IS NOT NULL) candidates) named,
    coalesce((SELECT indrelid FROM pg_index WHERE indexrelid = named.oid AND indisreplident LIMIT 1), named.oid) target
  LEFT JOIN pg_class c ON c.oid = target
  WHERE (rank = 1 OR nspname IN (session_user, _role, current_setting('role')))
    -- The command's own check of ownership comes later.
    AND (
      pg_has_role(_role, relowner, 'MEMBER')
        OR NOT _fresh AND has_table_privilege(_role, target, 'TRUNCATE'))
    AND (action = 'drop index') = ($2 = 'DROP INDEX')
    AND CASE action
      WHEN 'drop index' THEN relkind = 'r' AND {published_as} <> 0
      -- Whether it has to be unpublished is decided under the lock: another table may have the name by then.
      ELSE (relkind IN ('r', 'p') OR pg_relation_is_publishable(target))
        AND (action <> 'expression' OR current_setting('server_version_num')::int >= 180000) END
  GROUP BY 1, 2
  LOOP
    IF _action = 'drop index' THEN
      -- DROP INDEX CONCURRENTLY commits the loss of a replica identity long before its end, and refuses to run in a
      -- transaction that has written anything. So this lock asks Tidemark's own connection to take the table out of the
      -- publication. Anyone can take such a lock first, so any key with the same low half will do.
      FOR _high IN 0..65535 LOOP
        EXIT WHEN pg_try_advisory_xact_lock_shared(_high << 16 | {request_lock}, _table::int4);
      END LOOP;
      WHILE clock_timestamp() < _until AND (SELECT {published_as} <> 0 FROM pg_class c WHERE oid = _table) LOOP
        PERFORM pg_sleep(0.01);
      END LOOP;
      IF (SELECT {published_as} <> 0 FROM pg_class c WHERE oid = _table) THEN
        RAISE SQLSTATE 'TM006';
      END IF;
    ELSE
      -- PostgreSQL refuses SET UNLOGGED for a published table, and SET EXPRESSION for its virtual columns.
      _locked_before := ARRAY({exclusive_locks});
      _locking := true;
      _table := {name}.lock_for_command(_table, 'ACCESS EXCLUSIVE', _recurses, $4, _role);
      _locking := false;
      -- The locks show the children that an old snapshot lacks, and which of those that it has are still children.
      PERFORM {name}.suspend_publishing(id)
      FROM (
        WITH RECURSIVE below(id) AS (
          SELECT _table UNION SELECT inhrelid FROM below JOIN pg_inherits ON inhparent = id AND _recurses
        )
        SELECT id FROM ({exclusive_locks}) locked(id)
        WHERE id IN (TABLE below) OR _recurses AND id <> ALL (_locked_before)) affected
      WHERE pg_relation_is_publishable(id)
        AND (
          _action <> 'expression' OR NOT _fresh
            OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = id AND attgenerated = 'v')
            -- The same command may add the column.
            OR _text ~* '\mgenerated\M[^;]*\mexpression\s+as');
    END IF;
  END LOOP;
EXCEPTION WHEN OTHERS THEN
  -- All of this is undone, and the command proceeds as it would have without it.
  IF _locking AND SQLSTATE IN ('55P03', '40P01') THEN
    RAISE; -- As the command's own wait would have ended.
  ELSIF SQLSTATE = 'TM006' THEN
    RAISE 'cannot drop the replica identity index of % concurrently while Tidemark does not answer', _table::regclass
      USING ERRCODE = '55000', DETAIL = 'The table is published, so its updates would fail until the command has ended.',
        HINT = 'Start Tidemark, or leave out CONCURRENTLY.';
  END IF;
END
