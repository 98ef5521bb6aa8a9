-- What keeps a promoted head's tables, which are partitioned over the shards, from answering unlike the source's.
-- ForeignTables attaches these. The guards run as their owner, since a role may lack the right to read the catalogs.

-- ONLY finds no rows in a partitioned table. These are the names after it in a statement. The search ends at a nested comment
-- or a tagged dollar quote, since a statement that works must not be refused.
CREATE FUNCTION tidemark.names_after_only(statement text) RETURNS TABLE (schema name, relation name) LANGUAGE plpgsql STABLE AS $body$
DECLARE
  letter text := $re$(?:[\w$]|[^[:ascii:]])$re$;
  quoted text := '(?:"[^"]*")+';
  identifier text := format('(?:"((?:[^"]|"")+)"|(%s+))', letter);
  code text COLLATE "C" := regexp_replace(statement COLLATE "C",
    concat_ws('|',
      format('(%s)', quoted),
      format($re$(?:(?<!%s)[eE])%s'(?:[^'\\]|\\.|'')*'$re$, letter,
        CASE WHEN NOT current_setting('standard_conforming_strings')::bool THEN '?' END),
      $re$'[^']*'|--[^\n\r]*|/\*(?:[^*/]|\*(?!/)|/(?!\*))*(?:\*/|/\*.*)$re$,
      format($re$(?<!%s)[$](?:[$](?:[^$]|[$][^$])*[$][$]|(?:\w|[^[:ascii:]])+[$].*)$re$, letter)),
    $re$\1 $re$, 'g');
BEGIN
  RETURN QUERY
    SELECT coalesce(replace(part[2], '""', '"'), lower(part[3]))::name, coalesce(replace(part[4], '""', '"'), lower(part[5]))::name
    FROM regexp_matches(code,
      format($re$%s|(?:(?<!%2$s)(from|join|table|using|update|into|(?:alter|lock)\s+table)\s+|[,(]\s*)only(?!%2$s)[\s(]*(?:%3$s\s*[.]\s*)?%3$s$re$,
        quoted, letter, identifier), 'gi') part
    WHERE coalesce(part[4], part[5]) IS NOT NULL AND coalesce(part[1], '') !~ '\s';
END $body$;

-- The rules and policies that use ONLY on a table: all, or those of the relations that are read or written.
CREATE FUNCTION tidemark.uses_of_only(relation oid, read oid[], written oid[]) RETURNS TABLE (holder oid, roles oid[])
  LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN QUERY
    SELECT part.holder, part.roles
    FROM (
        SELECT DISTINCT classid, objid FROM pg_depend WHERE (refclassid, refobjid) = ('pg_class'::regclass, relation)) users,
      LATERAL (
        SELECT ev_class, ev_type <> '1', NULL, ev_qual, ev_action FROM pg_rewrite WHERE (tableoid, oid) = (classid, objid)
        UNION ALL
        SELECT polrelid, polcmd NOT IN ('r', '*'), polroles, polqual, polwithcheck FROM pg_policy
        WHERE (tableoid, oid) = (classid, objid)) part(holder, writes, roles, condition, action),
      LATERAL (SELECT coalesce(condition::text, '') || coalesce(action::text, '')) whole(tree)
    WHERE CASE
      WHEN part.holder <> ALL (CASE WHEN writes THEN written ELSE read END) THEN false
      WHEN strpos(tree COLLATE "C", ':inh false') = 0 THEN false
      WHEN tree COLLATE "C" !~ format(':relid %s ([^{}]* )?:inh false', relation) THEN false
      -- In a rule's tree, NEW and the target of an INSERT look like ONLY too.
      WHEN writes AND part.roles IS NULL THEN EXISTS (
        SELECT FROM tidemark.names_after_only(pg_get_ruledef(objid)) named JOIN pg_class ON relname = named.relation WHERE oid = uses_of_only.relation)
      ELSE true END;
END $$;

-- Refuses if the statement, or the SQL function that it names as running, has ONLY on the table of these statistics. Given
-- functions that may be inlined, it looks at those that are called, and at the rules and policies of what the session has locked.
CREATE FUNCTION tidemark.guard_table(statistics name, statement text, running name, functions name[], reader name) RETURNS void
  LANGUAGE plpgsql STABLE SECURITY DEFINER SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
  own record;
  -- The context of a trigger may end with a row of a COPY, which is no SQL.
  texts text[] := CASE WHEN functions IS NULL THEN ARRAY[regexp_replace(statement, $re$\nCOPY [^\n]*, line [0-9].*$re$, '')] ELSE '{}' END;
  read oid[];
  written oid[];
  refused bool := false;
BEGIN
  IF running IS NOT NULL AND functions IS NULL THEN
    texts := ARRAY(
      SELECT body FROM pg_proc, coalesce(pg_get_function_sqlbody(oid), prosrc) body
      WHERE proname = running AND prolang = 14 AND NOT pg_is_other_temp_schema(pronamespace)
        AND strpos(lower(body COLLATE "C"), 'only') > 0);
    IF texts = '{}' THEN
      RETURN;
    END IF;
  END IF;
  SELECT c.oid, nspname, relname INTO own
  FROM pg_statistic_ext JOIN pg_class c ON c.oid = stxrelid JOIN pg_namespace n ON n.oid = relnamespace
  WHERE stxname = statistics AND stxnamespace = 'tidemark'::regnamespace;
  IF functions IS NOT NULL THEN
    SELECT array_agg(relation), coalesce(array_agg(relation) FILTER (WHERE mode = 'RowExclusiveLock'), '{}') INTO read, written
    FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation';
    refused := EXISTS (
      SELECT FROM tidemark.uses_of_only(own.oid, read, written)
      WHERE roles IS NULL OR EXISTS (
        SELECT FROM pg_class c, pg_roles r, unnest(roles) bound
        WHERE c.oid = holder AND rolname = reader AND relrowsecurity AND NOT (rolsuper OR rolbypassrls)
          AND (relforcerowsecurity OR NOT pg_has_role(r.oid, relowner, 'USAGE'))
          AND (bound = 0 OR pg_has_role(r.oid, bound, 'USAGE'))));
  END IF;
  IF functions <> '{}' THEN
    texts := ARRAY(
      SELECT coalesce(pg_get_function_sqlbody(p.oid), prosrc) FROM pg_proc p
      WHERE proname = ANY (functions) AND prolang = 14 AND (
        lower(proname) IN (SELECT lower(called[1]) FROM regexp_matches(statement, '([\w$]+)"?\s*[(]', 'g') called)
        OR EXISTS (
          SELECT FROM pg_depend JOIN pg_rewrite r ON (r.tableoid, r.oid) = (classid, objid)
          WHERE (refclassid, refobjid) = (p.tableoid, p.oid) AND ev_class = ANY (read))));
  END IF;
  -- The search is slow, so it gets only texts in which a comment or this table's name follows the word.
  texts := ARRAY(
    SELECT each_text FROM unnest(texts) each_text
    WHERE lower(each_text COLLATE "C") ~ format($re$only[\s(]*(?:%1$s?(?:/\*|--)|(?:%1$s[.]\s*)?(?:/\*|--|"?%2$s))$re$,
      $re$(?:(?:(?:"[^"]*")+|[^\s".]+)\s*)$re$, regexp_replace(lower(replace(own.relname, '"', '""')), '[^a-z0-9_]', '.', 'g')));
  IF refused OR EXISTS (
      SELECT FROM unnest(texts) each_text, tidemark.names_after_only(each_text)
      WHERE relation = own.relname AND coalesce(schema = own.nspname, true)) THEN
    RAISE 'a promoted head cannot use ONLY %.%', quote_ident(own.nspname), quote_ident(own.relname) USING ERRCODE = '0A000',
      DETAIL = 'The table is partitioned over the shards, so PostgreSQL would find no rows in it.',
      HINT = 'Leave out ONLY. If the table has children, keep their rows out with a condition.';
  END IF;
END $$;

-- Not truly IMMUTABLE. It is the expression of each table's extended statistics, which the planner folds whenever it opens
-- the table, with ONLY too. So it must be cheap, and as a rule reads no catalog.
CREATE FUNCTION tidemark.not_only(statistics name, functions name[]) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
  statement text COLLATE "C";
  running name;
BEGIN
  -- postgres_fdw prints the constants of an aggregate in the reader's styles, and a shard reads them in its own.
  IF current_setting('enable_partitionwise_aggregate')::boolean AND NOT (
      current_setting('DateStyle') ^@ 'ISO' AND current_setting('IntervalStyle') <> 'sql_standard'
      AND current_setting('extra_float_digits')::int > 0) THEN
    PERFORM set_config('enable_partitionwise_aggregate', 'off', true);
  END IF;
  -- The first line is ours. The next quotes the statement that is being planned, unless that is the client's.
  GET DIAGNOSTICS statement = PG_CONTEXT;
  IF starts_with(split_part(statement, chr(10), 2), 'SQL function "') THEN
    running := split_part(statement, '"', 2);
  END IF;
  statement := CASE strpos(statement, chr(10)) WHEN 0 THEN current_query() ELSE substr(statement, strpos(statement, '"') + 1) END;
  -- Each statement of a message would search all of it again.
  IF octet_length(statement) > 8192 THEN
    statement := NULL;
  END IF;
  IF functions IS NOT NULL OR running IS NOT NULL
      OR strpos(lower(statement), 'only') > 0 AND statement ~* '\monly\M\s*[^\s;,)]' THEN
    PERFORM tidemark.guard_table(statistics, statement, running, functions, current_user);
  END IF;
  RETURN true;
END $$;

-- Gives further statistics to the tables on which a view, rule, policy or set-returning SQL function uses ONLY, so that no
-- other pays for that search.
CREATE FUNCTION tidemark.guard_definitions() RETURNS void LANGUAGE plpgsql SET jit = off AS $$
DECLARE
  guarded record;
BEGIN
  FOR guarded IN
    WITH in_functions AS MATERIALIZED (
      SELECT proname, named.*
      FROM pg_proc, coalesce(pg_get_function_sqlbody(oid), prosrc) body, tidemark.names_after_only(body) named
      WHERE oid >= 16384 AND prolang = 14 AND proretset AND strpos(lower(body COLLATE "C"), 'only') > 0)
    SELECT stxname || '_uses' AS name, stxrelid::regclass AS relation, functions
    FROM pg_statistic_ext JOIN pg_class c ON c.oid = stxrelid JOIN pg_namespace n ON n.oid = relnamespace,
      LATERAL (
        SELECT ARRAY(
          SELECT proname FROM in_functions WHERE relation = relname AND coalesce(schema = nspname, true))) found(functions)
    WHERE stxnamespace = 'tidemark'::regnamespace AND stxname ^@ 'guard_' AND stxname !~ '_uses$'
      AND (functions <> '{}' OR EXISTS (SELECT FROM tidemark.uses_of_only(stxrelid, NULL, NULL)))
  LOOP
    EXECUTE format('DROP STATISTICS IF EXISTS tidemark.%1$I; CREATE STATISTICS tidemark.%1$I ON (tidemark.not_only(%1$L, %2$L)) FROM %3$s',
      guarded.name, guarded.functions, guarded.relation);
  END LOOP;
END $$;

-- A change through a parent fires the parent's row triggers on a descendant's row, and none of the descendant's. These are
-- the triggers that would differ. The operation is a bit of tgtype, and each remote is a foreign table of a descendant.
CREATE FUNCTION tidemark.differing_triggers(parent oid, remotes text[], operation int)
  RETURNS TABLE (child regclass, tgname name, keeps_index bool) LANGUAGE plpgsql STABLE AS $$
#variable_conflict use_column
BEGIN
  RETURN QUERY SELECT child, tgname, tgrelid = child AND tgname ^@ '_tm_across_shards_' AND tgtype & 1 = 1
  FROM unnest(remotes) remote, pg_partition_root(to_regclass(remote)) child
  JOIN pg_trigger ON tgrelid IN (child, parent)
  WHERE tgenabled <> 'D' AND tgtype & operation <> 0 AND tgname NOT IN ('!tm_descendants', '_tm_closed') AND CASE
    WHEN tgrelid = parent THEN tgtype & 1 = 1 AND NOT tgname ^@ '_tm_'
    ELSE tgtype & 1 = 1 OR tgname ^@ '_tm_across_shards_' OR operation = 32 END;
END $$;

-- Run when a table has its triggers. A row trigger makes postgres_fdw change rows one by one, so a parent's guard is
-- for each row only where it has something to refuse.
CREATE FUNCTION tidemark.guard_changes(root text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  leaf regclass;
  remotes text[] := (
    SELECT array_remove(string_to_array(encode(tgargs, 'escape'), E'\\000'), '') FROM pg_trigger
    WHERE (tgrelid, tgname) = (to_regclass(root), '!tm_descendants'));
  events text := (
    SELECT string_agg(event, ' OR ') FROM (VALUES ('DELETE', 8), ('UPDATE', 16)) events(event, operation)
    WHERE EXISTS (SELECT FROM tidemark.differing_triggers(to_regclass(root), remotes, operation)));
BEGIN
  -- Triggers fire in the order of their names, and a user's may skip the row.
  PERFORM tidemark.run(format(
    'CREATE OR REPLACE TRIGGER "!tm_descendants" BEFORE %s ON %s FOR EACH ROW EXECUTE FUNCTION tidemark.guard_descendants(%L)',
    events, inhrelid::regclass, remotes[substring(relname FROM '^child([0-9]+)_')::int]))
  FROM pg_inherits JOIN pg_class ON oid = inhrelid
  WHERE inhparent = to_regclass(root) AND relname ~ '^child[0-9]+_' AND events IS NOT NULL;

  -- If one foreign partition has a row trigger for DELETE, PostgreSQL fails to delete row by row from one that has none.
  FOR leaf IN
    WITH leaves AS (
      SELECT relid, EXISTS (SELECT FROM pg_trigger WHERE tgrelid = relid AND tgtype & 9 = 9) AS has_one
      FROM pg_partition_tree(to_regclass(root)) JOIN pg_foreign_table ON ftrelid = relid)
    SELECT relid FROM leaves WHERE NOT has_one AND EXISTS (SELECT FROM leaves WHERE has_one)
  LOOP
    EXECUTE format(
      'CREATE TRIGGER _tm_whole_row BEFORE DELETE ON %s FOR EACH ROW WHEN (false) EXECUTE FUNCTION suppress_redundant_updates_trigger()',
      leaf);
  END LOOP;
END $$;

-- Refuses a change for which triggers would differ. The arguments are the remotes.
CREATE FUNCTION tidemark.guard_descendants() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  operation int := CASE tg_op WHEN 'DELETE' THEN 8 WHEN 'UPDATE' THEN 16 WHEN 'TRUNCATE' THEN 32 END; -- Bits of tgtype.
  differing record;
  indexed text;
  harmless bool;
BEGIN
  IF tg_level = 'STATEMENT' AND EXISTS (
      SELECT FROM pg_inherits JOIN pg_trigger ON tgrelid = inhrelid
      WHERE inhparent = tg_relid AND tgname = tg_name AND tgtype & operation <> 0) THEN
    RETURN NULL;
  END IF;
  FOR differing IN SELECT * FROM tidemark.differing_triggers(tg_relid, tg_argv, operation) LOOP
    -- An index across the shards stays right if its columns do not change.
    IF differing.keeps_index AND tg_op = 'UPDATE' AND tg_level = 'ROW' THEN
      SELECT bool_and(own.attgenerated = ''),
        string_agg(format('r.%I', attname), ', ') FILTER (WHERE inherited.attnum IS NOT NULL)
      INTO harmless, indexed
      FROM pg_attribute kept JOIN pg_attribute own USING (attname)
      LEFT JOIN (SELECT attname, attnum FROM pg_attribute WHERE attrelid = tg_relid) inherited USING (attname)
      WHERE kept.attrelid = to_regclass('tidemark.' || substr(differing.tgname, 5)) AND own.attrelid = differing.child
        AND kept.attnum > 0;
      IF harmless THEN
        EXECUTE format('SELECT record_image_eq((SELECT ROW(%1$s) FROM (SELECT ($1).*) r), (SELECT ROW(%1$s) FROM (SELECT ($2).*) r))', indexed)
        INTO harmless USING old, new;
      END IF;
      CONTINUE WHEN harmless;
    END IF;
    RAISE 'a promoted head cannot % the rows of % through its parent', lower(tg_op), differing.child USING ERRCODE = '0A000',
      DETAIL = format('No table inherits here, so trigger %I would not fire as it did on the source.', differing.tgname),
      HINT = format('Change those rows under the name %s.', differing.child);
  END LOOP;
  RETURN CASE tg_op WHEN 'DELETE' THEN old ELSE new END;
END $$;

-- Default privileges may have granted them to anyone.
SELECT tidemark.run(
  format('REVOKE ALL ON FUNCTION %s FROM %s', routine, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END))
FROM unnest('{tidemark.guard_table, tidemark.guard_descendants, tidemark.guard_definitions, tidemark.guard_changes,
    tidemark.differing_triggers, tidemark.names_after_only, tidemark.uses_of_only}'::regproc[]) routine JOIN pg_proc ON oid = routine,
  aclexplode(coalesce(proacl, acldefault('f', proowner)))
WHERE grantee <> proowner;
GRANT EXECUTE ON FUNCTION tidemark.guard_table, tidemark.not_only TO PUBLIC
