-- A view or routine that has changed has a guard in its own text, while a cut-off, pin or snapshot is older than that.
-- A view that reads no relation has one for good: nothing else would refuse it on a closed server, where it may be outdated.

CREATE FUNCTION tidemark.refuse_new_definition(what text) RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  IF nullif(current_setting('tidemark.allow_new_definitions', true), '')::bool THEN
    RETURN true;
  ELSIF current_setting('tidemark.as_of', true) <> '' THEN
    RAISE '% has been created or changed since cut-off "%"', what, current_setting('tidemark.as_of') USING ERRCODE = '55000',
      HINT = 'To use the present definitions on the rows of the cut-off, run SET tidemark.allow_new_definitions = on.';
  END IF;
  RAISE '% has been changed since this snapshot', what USING ERRCODE = '40001', HINT = 'Try again, in a new transaction.';
END $$;

-- It may be called for each row, so the usual cases take no query. A snapshot that sees the transaction "made_in" has the LSN.
-- A user's object can keep a guarded routine beyond a promotion, so this function stays then.
CREATE FUNCTION tidemark.require_definition(what text, since int8, made_in xid8) RETURNS boolean
  LANGUAGE plpgsql STABLE STRICT PARALLEL SAFE AS $$
DECLARE
  chosen text := coalesce(current_setting('tidemark.as_of', true), '');
  confirmed text := current_setting('tidemark.confirmed', true);
BEGIN
  IF (CASE
      WHEN chosen = '' THEN pg_visible_in_snapshot(made_in, pg_current_snapshot())
      WHEN substr(confirmed, strpos(confirmed, ' ') + 1) = chosen THEN split_part(confirmed, ' ', 1)::int8 >= since END)
    OR to_regclass('tidemark.promotion') IS NOT NULL THEN
    RETURN true;
  END IF;
  RETURN CASE
    WHEN chosen <> '' AND EXISTS (SELECT FROM pg_cursor() WHERE statement = 'SELECT ''tidemark policy''') THEN true -- See policy-calls.sql.
    WHEN tidemark.lsn() < since THEN tidemark.refuse_new_definition(what)
    ELSE true END;
END $$;

-- Gives no row. As the first arm of a UNION ALL it runs before the other, whatever the plan does with that. It is
-- restricted, since a parallel Append may begin with any arm.
CREATE FUNCTION tidemark.require_view(what text, since int8, made_in xid8) RETURNS SETOF record
  LANGUAGE plpgsql STABLE PARALLEL RESTRICTED ROWS 1 AS $$
BEGIN
  IF to_regclass('tidemark.promotion') IS NULL THEN
    PERFORM tidemark.guard(), tidemark.require_definition(what, since, made_in);
  END IF;
END $$;
GRANT EXECUTE ON FUNCTION tidemark.refuse_new_definition, tidemark.require_definition, tidemark.require_view TO PUBLIC;

CREATE FUNCTION tidemark_data.computes_a_column(routine oid) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM tidemark_data.callers_of(routine) caller JOIN pg_attrdef d ON (d.tableoid, d.oid) = (caller.catalog, caller.id)
    JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE attgenerated <> '');
END $$;

-- Whether a function says that it is IMMUTABLE, though it may read one of the source's tables or views, also through other
-- routines. A plan would keep its result when the session leaves a cut-off, or enters one, so it is made STABLE here.
-- This goes by the words and quoted names in the texts. One that an index, a check or a generated column calls stays as it is.
CREATE FUNCTION tidemark_data.folds_rows_into_plans(f tidemark_data.followed) RETURNS bool LANGUAGE plpgsql SET jit = off AS $$
BEGIN
  IF f.kind <> 'ROUTINE' OR ((f.wanted ->> 'sql') COLLATE "C" ~ '\n LANGUAGE \S+\n IMMUTABLE') IS NOT TRUE
    OR to_regclass('tidemark.real_tables') IS NOT NULL THEN -- Real tables have no cut-offs.
    RETURN false;
  END IF;
  RETURN EXISTS (
      WITH RECURSIVE reached(object, kind, is_read) AS (
        SELECT f.object, f.kind, false
        UNION
        SELECT named.object, named.kind, named.kind <> 'ROUTINE' AND uses && '{from, table}'
        FROM reached r,
          LATERAL (
            SELECT uses, wanted ->> 'sql' FROM tidemark_data.meaning JOIN tidemark_data.followed USING (object, kind)
            WHERE (object, kind) = (r.object, r.kind) AND r.kind = 'ROUTINE' OFFSET 0) routine(uses, code),
          LATERAL (
            SELECT object, kind FROM tidemark_data.meaning
            WHERE kind IN ('ROUTINE', 'TABLE', 'VIEW') AND name = ANY ((routine.uses || ARRAY(
              SELECT replace(quoted[1], '""', '"') FROM regexp_matches(code COLLATE "C", '"((?:[^"]|"")+)"', 'g') quoted))::name[])
            OFFSET 0) named)
      SELECT FROM reached WHERE is_read)
    AND NOT tidemark_data.may_run_as_tidemark(f.routine) AND NOT tidemark_data.computes_a_column(f.routine);
END $$;

-- Differs whenever guard_definition() would do something else. It is empty if that does nothing.
CREATE FUNCTION tidemark_data.guard_mark(f tidemark_data.followed) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  RETURN coalesce((
    SELECT concat(
      CASE WHEN tidemark_data.folds_rows_into_plans(f) THEN 'stable ' END, nullif(guarded_below, 0),
      CASE WHEN asks_reader AND f.wanted ->> 'sql' LIKE '%SECURITY DEFINER%' THEN 'asks ' || opens_cursor END)
    FROM tidemark_data.meaning WHERE (object, kind) = (f.object, f.kind) AND form IS DISTINCT FROM 'aggregate'), '');
END $$;

CREATE FUNCTION tidemark_data.reads_no_relation(view oid) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  RETURN NOT EXISTS (
    SELECT FROM tidemark_data.used_by('VIEW', view) JOIN pg_class c ON (c.tableoid, c.oid) = (refclassid, refobjid)
    WHERE refobjid <> view AND relkind <> 'c');
END $$;

-- A union keeps a join's condition from the tables' indexes. So a view that replaces nothing gets only a WHERE: if a plan
-- skips that, it gives an answer where there was none before.
CREATE FUNCTION tidemark_data.guarded_view(id oid, statement text, m tidemark_data.meaning, arguments text) RETURNS text
  LANGUAGE plpgsql AS $$
DECLARE
  start text := 'CREATE OR REPLACE VIEW ' || m.qualified;
  query text := regexp_replace(substr(statement, length(start) + 1) COLLATE "C", '^( WITH [(][^)]*[)])? AS ', '');
  options text := (
    SELECT string_agg(format('%I = %L', option_name, option_value), ', ') FROM pg_class, pg_options_to_table(reloptions)
    WHERE oid = id AND option_name <> 'check_option');
  columns text := (
    SELECT string_agg(
      format('%I %s%s', attname, format_type(atttypid, atttypmod), tidemark_data.collate_clause(attcollation)), ', ' ORDER BY attnum)
    FROM pg_attribute WHERE attrelid = id AND attnum > 0);
BEGIN
  RETURN concat(start, ' WITH (' || options || ')', ' AS ', CASE
    WHEN (m.replaces OR tidemark_data.reads_no_relation(id)) AND columns IS NOT NULL
    THEN format('SELECT * FROM tidemark.require_view%s _tm_guard(%s) UNION ALL (%s)', arguments, columns, query)
    ELSE format('SELECT * FROM (%s) _tm_guarded WHERE (SELECT tidemark.require_definition%s)', query, arguments) END);
END $$;

-- The LSN in a routine's guard, or null. A reader's session can find it only in the text.
CREATE FUNCTION tidemark.guarded_below(routine oid) RETURNS numeric LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  RETURN (
    SELECT substring(coalesce(pg_get_function_sqlbody(oid), prosrc) COLLATE "C" FROM $re$tidemark\.require_definition\((?:'[^']*')+\D*(\d+)$re$)
    FROM pg_proc WHERE oid = routine);
END $$;
GRANT EXECUTE ON FUNCTION tidemark.guarded_below TO PUBLIC;

-- The length of the comments, options and label with which a PL/pgSQL body begins.
CREATE FUNCTION tidemark_data.length_of_preamble(body text) RETURNS int LANGUAGE plpgsql AS $$
DECLARE
  rest text COLLATE "C" := body;
  depth int := 0;
  token text;
BEGIN
  LOOP
    token := CASE
      WHEN depth > 0 THEN substring(rest FROM '^(?:/[*]|[*]/|[^/*]+|.)')
      ELSE substring(rest FROM '^(?:/[*]|--[^\n\r]*|"[^"]*"|[^[:space:]"#<>/-]+|.)') END;
    EXIT WHEN token IS NULL OR depth = 0 AND lower(token COLLATE "C") IN ('declare', 'begin');
    depth := depth + CASE token WHEN '/*' THEN 1 WHEN '*/' THEN -1 ELSE 0 END;
    rest := substr(rest, length(token) + 1);
  END LOOP;
  RETURN length(body) - length(rest);
END $$;

-- The guard is the first statement, or in PL/pgSQL the first declaration, which no handler covers. A plan would keep the
-- result of an IMMUTABLE call, so a routine that replaces another becomes STABLE. Not if a generated column calls it: no
-- dump would restore. Null if no guard can go in. The subquery keeps a forced parallel plan from running the guard in a
-- worker, which would miss the sign of policy-calls.sql.
CREATE FUNCTION tidemark_data.guarded_routine(id oid, replaces bool, guard text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  printed text COLLATE "C" := rtrim(pg_get_functiondef(id), E'\n');
  body text := pg_get_function_sqlbody(id);
  expression text;
  needs_expression bool;
  routine record;
  preamble int;
BEGIN
  SELECT * INTO needs_expression, expression FROM tidemark_data.guarded_expression(id, guard);
  IF needs_expression AND expression IS NULL THEN
    RETURN NULL;
  END IF;
  SELECT prosrc, provolatile, lanname INTO routine FROM pg_proc p JOIN pg_language l ON l.oid = prolang WHERE p.oid = id;
  IF body IS NOT NULL AND expression IS NOT NULL THEN
    printed := left(printed, -length(body)) || 'RETURN ' || expression;
  ELSIF body IS NOT NULL THEN
    printed := left(printed, -length(body)) || format(
      'BEGIN ATOMIC SELECT (SELECT %s); %s', guard, CASE WHEN body ^@ 'BEGIN ATOMIC' THEN substr(body, 13) ELSE body || '; END' END);
  ELSE
    preamble := CASE routine.lanname WHEN 'plpgsql' THEN tidemark_data.length_of_preamble(routine.prosrc) ELSE 0 END;
    body := overlay(routine.prosrc PLACING format(
      CASE routine.lanname WHEN 'plpgsql' THEN 'DECLARE _tm_guard%2$s pg_catalog.bool := %1$s; ' ELSE 'SELECT (SELECT %s); ' END,
      guard, nullif(regexp_count(routine.prosrc, '_tm_guard'), 0)) -- A routine can have several.
      FROM preamble + 1 FOR 0);
    printed := left(printed, -length(routine.prosrc) - 2 * length(substring(printed FROM '[$][a-z]+[$]$'))) || quote_literal(
      coalesce('SELECT ' || expression, body));
  END IF;
  RETURN printed || CASE
    WHEN replaces AND routine.provolatile = 'i' AND NOT tidemark_data.computes_a_column(id)
      AND to_regclass('tidemark.real_tables') IS NULL -- There a session never goes back, and indexes call it.
    THEN format('; ALTER FUNCTION %s STABLE', id::regprocedure) ELSE '' END;
END $$;

-- For define(), when it has made an object by the statement. Returns the statement that makes a view as it then is.
CREATE FUNCTION tidemark_data.guard_definition(f tidemark_data.followed, id oid, statement text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  m tidemark_data.meaning := (SELECT each FROM tidemark_data.meaning each WHERE (object, kind) = (f.object, f.kind));
  -- Every snapshot may use what replaces nothing, and sees transaction 1.
  arguments text := format(
    '(%L, %L, %L)', lower(f.kind) || ' ' || m.qualified, m.guarded_below, CASE WHEN m.replaces THEN m.noted_in ELSE '1' END);
BEGIN
  PERFORM tidemark_data.raise_routines_version() WHERE m.replaces AND f.kind = 'ROUTINE';
  IF m.guarded_below > 0 AND m.form IS DISTINCT FROM 'aggregate' OR m.kind = 'VIEW' AND tidemark_data.reads_no_relation(id) AND EXISTS (
      -- A user's own keeps its text, by which it is taken over again.
      SELECT FROM tidemark_data.followed
      WHERE (object, kind) = (f.object, f.kind) AND (adopted IS NULL OR left(f.made, 32) <> tidemark_data.digest_of(f))) THEN
    statement := CASE f.kind
      WHEN 'VIEW' THEN tidemark_data.guarded_view(id, statement, m, arguments)
      ELSE tidemark_data.guarded_routine(id, m.replaces, 'tidemark.require_definition' || arguments) END;
    IF statement IS NOT NULL THEN
      PERFORM tidemark_data.run_printed(statement, f.wanted);
    ELSIF m.replaces THEN
      PERFORM tidemark_data.note_unguarded_change('routine ' || m.qualified, 0, m.guarded_below);
    END IF;
  END IF;
  f.routine := id;
  IF tidemark_data.folds_rows_into_plans(f) THEN
    EXECUTE format('ALTER FUNCTION %s STABLE', id::regprocedure);
  END IF;
  IF m.asks_reader AND f.kind = 'ROUTINE' AND (SELECT prosecdef FROM pg_proc WHERE oid = id) THEN
    PERFORM tidemark_data.run_printed(tidemark_data.guarded_routine(id, false, tidemark_data.lock_of_asker(f.object)), f.wanted)
    WHERE m.opens_cursor;
    EXECUTE format('ALTER ROUTINE %s SET tidemark.asking_routine = %L', id::regprocedure, f.object);
  END IF;
  RETURN statement;
END $$;

-- Whether a client may have a snapshot that does not see the transaction. After a restore, that may lie in the future.
CREATE FUNCTION tidemark_data.may_be_unseen(transaction xid8) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  RETURN transaction <= pg_current_xact_id() AND (transaction >= pg_snapshot_xmin(pg_current_snapshot()) OR EXISTS (
    SELECT FROM pg_stat_activity
    WHERE datname = current_database() AND backend_type = 'client backend' AND age(backend_xmin) >= age(transaction::xid)));
END $$;

-- Forgets the changes that no reader can be behind any more. follow() has to come next, and takes their guards out.
-- That must disturb no one: a view waits until it is not being read, and a routine while an index calls it.
CREATE FUNCTION tidemark_data.lift_guards(oldest_cutoff int8) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  passed int8 := oldest_cutoff;
  due record;
  lifted int := 0;
BEGIN
  SELECT least(passed, min(lsn) - 1) INTO passed
  FROM (
    SELECT guarded_below, noted_in FROM tidemark_data.meaning WHERE guarded_below > 0 AND guarded_below <= passed
    UNION SELECT until, noted_in FROM tidemark_data.former_meaning WHERE until <= passed OFFSET 0) changes(lsn, noted_in)
  WHERE tidemark_data.may_be_unseen(noted_in);
  -- Only now, since such a snapshot can have pinned its LSN.
  passed := least(passed, (SELECT min(lsn) - '0/0' FROM tidemark.pins));
  FOR due IN
    SELECT object, kind, guarded_below, tidemark_data.present(f) AS id
    FROM tidemark_data.meaning JOIN tidemark_data.followed f USING (object, kind)
    WHERE guarded_below > 0 AND guarded_below <= passed
      AND (f.relation = ANY (ARRAY(SELECT relation FROM pg_locks WHERE relation >= 16384))) IS NOT TRUE
  LOOP
    CONTINUE WHEN CASE
      WHEN due.id IS NULL THEN false
      WHEN due.kind = 'VIEW' THEN NOT tidemark_data.try_lock(due.id)
      ELSE tidemark_data.may_run_as_tidemark(due.id) END;
    UPDATE tidemark_data.meaning SET guarded_below = 0, replaces = false WHERE (object, kind) = (due.object, due.kind);
    UPDATE tidemark_data.followed SET due_at = 0 WHERE (object, kind) = (due.object, due.kind);
    UPDATE tidemark_data.meanings_known SET since = due.guarded_below WHERE since < due.guarded_below;
    lifted := lifted + 1;
    EXIT WHEN lifted = 50; -- Readers and publishing wait for this transaction.
  END LOOP;
  DELETE FROM tidemark_data.former_meaning WHERE until <= passed;
  PERFORM tidemark_data.guard_domains(true) WHERE FOUND;
  DELETE FROM tidemark_data.unguarded_change WHERE until <= passed;
END $$;
