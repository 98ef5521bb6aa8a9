-- A type has no text that could hold a guard. One that is replaced concerns every reader of an earlier cut-off who may
-- meet it. A new label or a changed check concerns only the code that asks which values the type has.

CREATE FUNCTION tidemark_data.asks_for_values(code text) RETURNS bool LANGUAGE sql IMMUTABLE PARALLEL SAFE
  RETURN code COLLATE "C" ~* '\m(enum_(range|first|last)|pg_enum|pg_input_(is_valid|error_info))\M';

-- Whether a view or routine has dynamic SQL, which can name anything.
CREATE FUNCTION tidemark_data.runs_strings(wanted jsonb) RETURNS bool LANGUAGE sql IMMUTABLE
  RETURN (wanted ->> 'sql') COLLATE "C" ~* CASE wanted ->> 'language' WHEN 'plpgsql' THEN '\m(execute\M|query_to_xml)' ELSE '\mquery_to_xml' END;

CREATE FUNCTION tidemark_data.note_changed_types(at int8, has_earlier_cutoff bool) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  replaced int4[];
  with_other_values int4[];
  users int4[];
BEGIN
  WITH changes AS (
    SELECT object, qualified, former.since, until
    FROM tidemark_data.meaning m JOIN tidemark_data.former_meaning former USING (name, qualified, kind)
    WHERE m.since = at AND former.since < until AND CASE kind
      WHEN 'TYPE' THEN m.arguments <> former.arguments
      WHEN 'LABELS' THEN ARRAY(SELECT label FROM unnest(m.uses) label WHERE label = ANY (former.uses))
        <> ARRAY(SELECT label FROM unnest(former.uses) label WHERE label = ANY (m.uses)) END)
  SELECT array_agg(object) INTO replaced FROM changes, tidemark_data.note_unguarded_change('type ' || qualified, since, until);
  PERFORM tidemark_data.guard_domains(true);
  IF NOT has_earlier_cutoff AND NOT EXISTS (SELECT FROM tidemark.pins) THEN
    RETURN;
  END IF;
  -- Code that reads no table has to refuse by itself.
  with_other_values := ARRAY(
    SELECT object FROM tidemark_data.types_with_other_values(at - 1) type,
      LATERAL (SELECT object FROM tidemark_data.meaning WHERE (name, qualified) = ((parse_ident(type))[2]::name, type) LIMIT 1) known);
  IF replaced IS NULL AND with_other_values = '{}' THEN
    RETURN;
  END IF;
  replaced := tidemark_data.with_users(replaced);
  users := tidemark_data.with_users(with_other_values);
  UPDATE tidemark_data.meaning m SET guarded_below = at, noted_in = pg_current_xact_id(), replaces = true
  FROM tidemark_data.followed f
  WHERE (f.object, f.kind) = (m.object, m.kind) AND m.kind IN ('VIEW', 'ROUTINE') AND m.since < at AND guarded_below <> at
    AND form IS DISTINCT FROM 'aggregate' AND CASE
      WHEN m.object = ANY (replaced) OR m.object = ANY (users) AND (wanted ->> 'sql') COLLATE "C" ~* '\mexception\s*(when\M|--|/\*)'
        OR users <> '{}' AND tidemark_data.asks_for_values(wanted ->> 'sql') OR tidemark_data.runs_strings(wanted)
      THEN m.kind = 'VIEW' OR NOT tidemark_data.has_fixed_routine(m.name) END;
END $$;

-- The enums that had other labels at an LSN, and the domains that had other checks.
CREATE FUNCTION tidemark_data.types_with_other_values(lsn int8) RETURNS SETOF text LANGUAGE plpgsql STABLE PARALLEL SAFE ROWS 1 AS $$
BEGIN
  RETURN QUERY
  SELECT qualified
  FROM (
    SELECT name, qualified FROM tidemark_data.former_meaning WHERE since <= lsn AND lsn < until AND kind IN ('LABELS', 'CHECK')
    UNION SELECT name, qualified FROM tidemark_data.meaning WHERE since > lsn AND kind = 'CHECK') changed
  WHERE EXISTS (
    SELECT FROM tidemark_data.meaning m
    WHERE (name, qualified, kind) = (changed.name, changed.qualified, 'TYPE') AND (since <= lsn OR EXISTS (
      SELECT FROM tidemark_data.former_meaning WHERE (name, qualified, kind) = (m.name, m.qualified, m.kind) AND since <= lsn)) OFFSET 0);
END $$;

-- The code that has no guard: the session's statements, and the replica's own views and routines.
CREATE FUNCTION tidemark_data.unguarded_code() RETURNS SETOF text LANGUAGE plpgsql STABLE PARALLEL SAFE ROWS 10 AS $$
DECLARE
  schemas oid[] := ARRAY(
    SELECT oid FROM pg_namespace WHERE nspname !~ '^tidemark(_data|_retired_.*)?$' AND NOT pg_is_other_temp_schema(oid));
BEGIN
  RETURN QUERY
  SELECT current_query()
  UNION ALL SELECT statement FROM pg_prepared_statements WHERE from_sql
  UNION ALL SELECT statement FROM pg_cursors
  UNION ALL SELECT pg_get_viewdef(id) FROM tidemark_data.locked_by_reader() id
  WHERE (SELECT relkind = 'v' AND relnamespace = ANY (schemas) FROM pg_class WHERE oid = id)
    AND NOT EXISTS (SELECT FROM tidemark_data.followed WHERE relation = id)
  UNION ALL SELECT coalesce(pg_get_function_sqlbody(oid), prosrc) FROM pg_proc p
  WHERE oid >= 16384 AND pronamespace = ANY (schemas) AND NOT EXISTS (SELECT FROM tidemark_data.followed WHERE routine = p.oid);
END $$;

-- Whether a reader of an LSN can reach a type only through views and routines whose guards refuse it.
CREATE FUNCTION tidemark_data.is_behind_guards(type text, lsn int8) RETURNS bool LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
DECLARE
  known record;
  users int4[];
BEGIN
  SELECT object, ARRAY[t.oid, typarray] AS ids, (SELECT ltrim(min(word), '_') FROM tidemark_data.words_of(name) word) AS word INTO known
  FROM tidemark_data.meaning JOIN pg_namespace n ON nspname = schema JOIN pg_type t ON (typname, typnamespace) = (name, n.oid)
  WHERE (name, qualified, kind) = ((parse_ident(type))[2]::name, type, 'TYPE');
  IF known.word IS NULL THEN
    RETURN false;
  END IF;
  users := array_remove(tidemark_data.with_users(ARRAY[known.object]), known.object);
  RETURN NOT EXISTS (SELECT FROM tidemark_data.meaning WHERE object = ANY (users) AND (guarded_below <= lsn OR form = 'aggregate'))
    AND NOT EXISTS (
      SELECT FROM pg_depend
      WHERE refclassid = 'pg_type'::regclass AND refobjid = ANY (known.ids) AND deptype <> 'i' AND classid <> 'pg_rewrite'::regclass
        AND NOT EXISTS (SELECT FROM tidemark_data.followed WHERE object = ANY (users) AND (classid, objid) = ('pg_proc'::regclass, routine)))
    AND NOT EXISTS (SELECT FROM tidemark_data.unguarded_code() code, tidemark_data.words_of(code) word WHERE ltrim(word, '_') = known.word);
END $$;

-- For a table that is read at an LSN: a type that may now give this reader another answer, or null.
CREATE FUNCTION tidemark_data.changed_type(lsn int8, search_path text, reader name) RETURNS text
  LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
DECLARE
  with_other_values text := (SELECT min(type) FROM tidemark_data.types_with_other_values(lsn) type);
BEGIN
  IF with_other_values IS NOT NULL AND EXISTS (SELECT FROM tidemark_data.unguarded_code() code WHERE tidemark_data.asks_for_values(code)) THEN
    RETURN with_other_values;
  END IF;
  -- One that has come or gone beside a namesake.
  RETURN (
    SELECT qualified
    FROM (
      SELECT schema, name, qualified
      FROM (
        SELECT schema, name, qualified FROM tidemark_data.former_meaning WHERE since <= lsn AND lsn < until AND kind = 'TYPE'
        UNION ALL SELECT schema, name, qualified FROM tidemark_data.meaning WHERE since > lsn AND kind = 'TYPE') either
      GROUP BY schema, name, qualified HAVING count(*) = 1) changed, tidemark_data.schemas_of(search_path, reader) path
    WHERE schema = ANY (path) AND EXISTS (
      SELECT FROM pg_type JOIN pg_namespace n ON n.oid = typnamespace
      WHERE typname = name AND nspname <> schema AND nspname = ANY (path) OFFSET 0)
    LIMIT 1);
END $$;
