-- The replica has only today's views and routines. These tables say since when each name has meant what it does, so that
-- a reader of an earlier state can be refused. See DefinitionHistory.

-- One row for each of the source's relations, routines, types, checks of domains, casts and operators. An enum has a
-- second, of the kind LABELS.
-- "qualified" is its printed name, and "digest" covers that and its text. A type's "arguments" are its text, without labels.
-- "form" is 'aggregate' or 'strict' for a routine that can answer without running a body.
-- "uses" has the qualified names in a view or type, the words of a routine, the labels, or the types of a cast or operator.
-- "names_reader": its text asks who the reader is. "asks_reader": so does that, or what it uses.
-- "opens_cursor": it asks that, and it or what it uses may leave a cursor open.
-- "guarded_below": unless this is 0, the object refuses readers of lower LSNs; see guards.sql. The transaction "noted_in"
-- has set it. "replaces": a statement that now leads to the object may have led to another.
CREATE TABLE tidemark_data.meaning (
  object int4, kind text, qualified text, arguments text, schema name, name name, digest text, form text, uses text[],
  names_reader bool, asks_reader bool, since int8, guarded_below int8, noted_in xid8, replaces bool, opens_cursor bool,
  PRIMARY KEY (object, kind));
CREATE INDEX ON tidemark_data.meaning (name);
CREATE INDEX ON tidemark_data.meaning (since);
CREATE INDEX ON tidemark_data.meaning (guarded_below) WHERE guarded_below > 0;
CREATE INDEX ON tidemark_data.meaning (kind) WHERE asks_reader OR names_reader;

-- What names meant from one LSN up to another, while a reader may be there. "is_vacated": nothing took its place then.
CREATE TABLE tidemark_data.former_meaning (
  kind text, qualified text, arguments text, schema name, name name, form text, uses text[], since int8, until int8,
  noted_in xid8, is_vacated bool);
CREATE INDEX ON tidemark_data.former_meaning (name);
CREATE INDEX ON tidemark_data.former_meaning (until);

-- The changes that no object can guard. Each concerns all readers of a cut-off or pin from one LSN up to another.
CREATE TABLE tidemark_data.unguarded_change (what text NOT NULL, since int8 NOT NULL, until int8 NOT NULL);

-- The LSNs that those changes concern. An old snapshot does not see that table's new rows. It does see this function's new
-- text, as it sees the changed object.
CREATE FUNCTION tidemark.unguarded_lsns() RETURNS int8multirange LANGUAGE sql IMMUTABLE PARALLEL SAFE RETURN '{}'::int8multirange;
GRANT EXECUTE ON FUNCTION tidemark.unguarded_lsns TO PUBLIC;

CREATE FUNCTION tidemark_data.set_unguarded_lsns(lsns int8multirange) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF lsns <> tidemark.unguarded_lsns() THEN
    EXECUTE format(
      'CREATE OR REPLACE FUNCTION tidemark.unguarded_lsns() RETURNS int8multirange LANGUAGE sql IMMUTABLE PARALLEL SAFE '
      'RETURN %L::int8multirange', lsns);
  END IF;
END $$;

-- Each reading at the change's LSN comes upon it again. That must not refuse the statements that are being planned then.
CREATE FUNCTION tidemark_data.note_unguarded_change(what text, since int8, until int8) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO tidemark_data.unguarded_change SELECT $1, $2, $3 EXCEPT TABLE tidemark_data.unguarded_change;
  IF FOUND OR EXISTS (
      SELECT FROM tidemark_data.former_meaning f
      WHERE (f.until, f.noted_in, f.qualified) = ($3, pg_current_xact_id(), substr($1, strpos($1, ' ') + 1))) THEN
    PERFORM tidemark_data.raise_routines_version();
  END IF;
  PERFORM tidemark_data.set_unguarded_lsns(tidemark.unguarded_lsns() + multirange(int8range(since, until)));
END $$;

-- One row. The tables above are complete from the first LSN up to the second.
CREATE TABLE tidemark_data.meanings_known AS SELECT 0::int8 AS since, 0::int8 AS until;

-- Without a WantedObject, the row has no digest.
CREATE FUNCTION tidemark_data.meaning_of(object int4, kind text, wanted jsonb) RETURNS SETOF tidemark_data.meaning
  LANGUAGE plpgsql ROWS 1 AS $$
DECLARE
  m tidemark_data.meaning;
  printed text COLLATE "C" := coalesce(nullif(wanted ->> 'printed', ''), wanted ->> 'sql');
  is_enum bool := printed ^@ format('CREATE TYPE %s AS ENUM ', wanted ->> 'name');
BEGIN
  IF kind NOT IN ('TABLE', 'VIEW', 'ROUTINE', 'TYPE', 'CHECK', 'CAST', 'OPERATOR') THEN
    RETURN;
  END IF;
  m.object := object;
  m.kind := kind;
  m.qualified := wanted ->> 'name';
  m.arguments := CASE WHEN is_enum THEN 'enum' WHEN kind IN ('TYPE', 'CHECK') THEN printed ELSE wanted ->> 'arguments' END;
  m.digest := md5(m.qualified || concat(CASE WHEN NOT is_enum THEN printed END, wanted -> 'hook' ->> 'options'));
  IF kind IN ('CAST', 'OPERATOR') THEN
    m.uses := ARRAY(SELECT rtrim(jsonb_array_elements_text(wanted -> 'hook' -> 'types'), '[]'));
  ELSE
    m.schema := (parse_ident(m.qualified))[1];
    m.name := (parse_ident(m.qualified))[2];
  END IF;
  IF kind IN ('VIEW', 'TYPE') THEN
    m.uses := ARRAY(SELECT jsonb_array_elements_text(wanted -> 'mentions'));
  ELSIF kind = 'ROUTINE' THEN
    m.uses := ARRAY(SELECT DISTINCT tidemark_data.words_of(printed));
    m.form := CASE
      WHEN printed ^@ 'CREATE AGGREGATE' THEN 'aggregate' WHEN printed ~ '\n LANGUAGE \S+\n[A-Z ]* STRICT' THEN 'strict' END;
  END IF;
  m.names_reader := kind IN ('VIEW', 'ROUTINE') AND tidemark_data.names_reader(printed);
  m.asks_reader := false;
  m.guarded_below := 0;
  m.replaces := false;
  m.opens_cursor := false;
  RETURN NEXT m;
  IF kind = 'TYPE' THEN
    m.kind := 'LABELS';
    m.digest := CASE WHEN is_enum THEN md5(printed) END;
    m.uses := ARRAY(SELECT label[1] FROM regexp_matches(substr(printed, length('CREATE TYPE ' || m.qualified)), $re$(?:'[^']*')+$re$, 'g') label);
    RETURN NEXT m;
  END IF;
END $$;

-- These objects, and the views, routines and types that name them, also through others.
CREATE FUNCTION tidemark_data.with_users(latest int4[]) RETURNS int4[] LANGUAGE plpgsql STABLE PARALLEL SAFE SET jit = off AS $$
DECLARE
  reached int4[] := '{}';
BEGIN
  WHILE latest <> '{}' LOOP
    reached := reached || latest;
    latest := ARRAY(
      SELECT object FROM tidemark_data.meaning, unnest(uses) used
      WHERE kind IN ('VIEW', 'ROUTINE', 'TYPE') AND (used IN (
        SELECT unnest(ARRAY[qualified, (SELECT tidemark_data.words_of(name) LIMIT 1)])
        FROM tidemark_data.meaning WHERE object = ANY (latest))) IS TRUE
      EXCEPT SELECT unnest(reached));
  END LOOP;
  RETURN reached;
END $$;

-- Has the views and routines guard themselves that a statement may have come to lead to at this LSN.
CREATE FUNCTION tidemark_data.raise_guards(at int8, has_earlier_cutoff bool) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE tidemark_data.meaning m SET replaces = true
  WHERE since = at AND kind IN ('VIEW', 'ROUTINE') AND (
    SELECT true FROM (
      SELECT kind FROM tidemark_data.former_meaning WHERE name = m.name
      UNION ALL SELECT kind FROM tidemark_data.meaning WHERE name = m.name AND since < at
      UNION ALL SELECT 'ROUTINE' WHERE tidemark_data.has_fixed_routine(m.name)) namesake
    WHERE (namesake.kind = 'ROUTINE') = (m.kind = 'ROUTINE') LIMIT 1);
  -- A copy that was made by hand has had the name all along, and is taken over as it is.
  UPDATE tidemark_data.meaning m SET guarded_below = at, noted_in = pg_current_xact_id()
  WHERE since = at AND kind IN ('VIEW', 'ROUTINE') AND guarded_below <> at AND CASE WHEN replaces OR has_earlier_cutoff THEN
    EXISTS (SELECT FROM tidemark_data.former_meaning WHERE (name, qualified) = (m.name, m.qualified) OFFSET 0) OR (
      SELECT made_name IS NULL AND tidemark_data.holder_of(wanted) IS NOT NULL FROM tidemark_data.followed
      WHERE (object, kind) = (m.object, m.kind) AND wanted IS NOT NULL) IS NOT TRUE END;
  -- A name that is vacated may lead to a namesake. For a view that reads a table, require_same_meanings() sees to that.
  UPDATE tidemark_data.meaning m SET guarded_below = at, noted_in = pg_current_xact_id(), replaces = true
  FROM tidemark_data.former_meaning former
  WHERE former.until = at AND is_vacated AND former.name = m.name AND guarded_below <> at AND CASE m.kind
    WHEN 'ROUTINE' THEN former.kind = 'ROUTINE' AND NOT tidemark_data.has_fixed_routine(m.name)
    WHEN 'VIEW' THEN former.kind IN ('TABLE', 'VIEW') AND NOT EXISTS (
      SELECT FROM tidemark_data.followed WHERE kind = 'TABLE' AND wanted ->> 'name' = ANY (m.uses)) END;
  -- A plan would keep the result of an IMMUTABLE routine that calls one of those.
  LOOP
    UPDATE tidemark_data.meaning m SET guarded_below = at, noted_in = pg_current_xact_id(), replaces = true
    FROM (
      SELECT array_agg((SELECT tidemark_data.words_of(name) LIMIT 1)) FROM tidemark_data.meaning
      WHERE guarded_below > 0 AND guarded_below = at AND replaces AND kind = 'ROUTINE' HAVING count(*) > 0) guarded(words)
    WHERE kind = 'ROUTINE' AND guarded_below <> at AND since < at AND CASE WHEN uses && words THEN (
      SELECT (wanted ->> 'sql') COLLATE "C" ~ '\n LANGUAGE \S+\n IMMUTABLE' FROM tidemark_data.followed
      WHERE (object, kind) = (m.object, m.kind)) AND NOT tidemark_data.has_fixed_routine(name) END;
    EXIT WHEN NOT FOUND;
  END LOOP;
  UPDATE tidemark_data.followed f SET due_at = 0 FROM tidemark_data.meaning m
  WHERE guarded_below > 0 AND guarded_below = at AND (f.object, f.kind) = (m.object, m.kind) AND due_at IS DISTINCT FROM 0;
END $$;

-- Whether a routine of this name can get no guard: it is PostgreSQL's or an extension's, or an index or a check calls it.
CREATE FUNCTION tidemark_data.has_fixed_routine(name name) RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM pg_proc p
    WHERE proname = name
      AND (oid < 16384 OR tidemark_data.may_run_as_tidemark(oid)
        OR (SELECT true FROM pg_depend WHERE (classid, objid, deptype) = (p.tableoid, p.oid, 'e') LIMIT 1)));
END $$;

CREATE FUNCTION tidemark_data.note_unguarded_changes(at int8) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM tidemark_data.note_unguarded_change(lower(kind) || ' ' || qualified, since, at)
  FROM (
    SELECT kind, qualified, 0 AS since FROM tidemark_data.meaning m
    WHERE guarded_below > 0 AND guarded_below = at AND replaces AND (form = 'aggregate' OR form = 'strict' AND EXISTS (
      SELECT FROM tidemark_data.former_meaning
      WHERE (name, kind) = (m.name, m.kind) AND form IS DISTINCT FROM 'strict'
        AND (is_vacated OR (qualified, arguments) = (m.qualified, m.arguments))
      UNION ALL SELECT FROM tidemark_data.meaning
      WHERE (name, qualified, kind) = (m.name, m.qualified, m.kind) AND form IS NULL AND since < at AND m.since = at
      UNION ALL SELECT WHERE m.uses @> '{default, null}' AND m.since = at))
    UNION
    -- A cast or an operator matters only while its types exist.
    SELECT kind, qualified, (SELECT coalesce(max(since), 0) FROM tidemark_data.meaning WHERE qualified = ANY (m.uses) AND kind IN ('TYPE', 'TABLE'))
    FROM tidemark_data.meaning m WHERE since = at AND kind IN ('CAST', 'OPERATOR')
    UNION
    SELECT kind, qualified, 0 FROM tidemark_data.former_meaning former
    WHERE until = at AND CASE
      WHEN kind = 'ROUTINE' THEN is_vacated AND tidemark_data.has_fixed_routine(name)
      WHEN kind IN ('CAST', 'OPERATOR') THEN NOT EXISTS (
        SELECT FROM tidemark_data.former_meaning WHERE until = at AND qualified = ANY (former.uses) AND kind IN ('TYPE', 'TABLE')) END
  ) changes
  WHERE since < at;
END $$;

-- Takes what the names mean from this LSN on: all of them, or some. The first that a server learns have always held.
CREATE FUNCTION tidemark_data.note_meanings(at int8, given tidemark_data.meaning[], are_all bool, has_earlier_cutoff bool)
  RETURNS void LANGUAGE plpgsql SET plan_cache_mode = force_custom_plan SET jit = off AS $$
DECLARE
  begun int8 := (SELECT CASE until WHEN 0 THEN 0 ELSE at END FROM tidemark_data.meanings_known);
  has_ended bool;
BEGIN
  UPDATE tidemark_data.meanings_known SET until = at WHERE until <> at;
  PERFORM tidemark_data.set_unguarded_lsns('{}') WHERE begun = 0;
  IF cardinality(given) = 0 AND NOT are_all THEN
    RETURN;
  END IF;
  WITH outdated AS MATERIALIZED (
    SELECT object, kind, digest FROM tidemark_data.meaning WHERE are_all
    UNION ALL
    SELECT known.* FROM unnest(given) g,
      LATERAL (SELECT object, kind, digest FROM tidemark_data.meaning WHERE (object, kind) = (g.object, g.kind) OFFSET 0) known
    EXCEPT SELECT object, kind, digest FROM unnest(given)
  ), ended AS (
    DELETE FROM tidemark_data.meaning
    WHERE ctid = ANY (ARRAY(SELECT (SELECT ctid FROM tidemark_data.meaning WHERE (object, kind) = (o.object, o.kind)) FROM outdated o))
    RETURNING *)
  INSERT INTO tidemark_data.former_meaning
  SELECT kind, qualified, arguments, schema, name, form, uses, since, at, pg_current_xact_id() FROM ended;
  has_ended := FOUND;
  PERFORM tidemark_data.raise_routines_version()
  WHERE has_ended AND EXISTS (SELECT FROM tidemark_data.former_meaning WHERE (until, kind) = (at, 'ROUTINE'));
  INSERT INTO tidemark_data.meaning
  SELECT object, kind, qualified, arguments, schema, name, digest, form, uses, names_reader, asks_reader, begun, guarded_below,
    noted_in, replaces, opens_cursor
  FROM unnest(given) WHERE digest IS NOT NULL ON CONFLICT DO NOTHING;
  IF NOT FOUND AND NOT has_ended THEN
    RETURN;
  END IF;
  UPDATE tidemark_data.former_meaning former SET is_vacated = NOT EXISTS (
    SELECT FROM tidemark_data.meaning
    WHERE (name, qualified, arguments, kind = 'ROUTINE') = (former.name, former.qualified, former.arguments, former.kind = 'ROUTINE')
      AND kind <> 'TYPE' OFFSET 0)
  WHERE until = at;
  PERFORM tidemark_data.note_changed_types(at, has_earlier_cutoff)
  WHERE are_all OR EXISTS (SELECT FROM unnest(given) WHERE kind IN ('TYPE', 'CHECK'));
  PERFORM tidemark_data.raise_guards(at, has_earlier_cutoff);
  PERFORM tidemark_data.note_unguarded_changes(at);
END $$;

-- Takes the WantedObjects of a cut-off.
CREATE FUNCTION tidemark_data.note_meanings_of_cutoff(at int8, objects jsonb, has_earlier_cutoff bool) RETURNS void
  LANGUAGE plpgsql AS $$
BEGIN
  PERFORM tidemark_data.note_meanings(
    at,
    ARRAY(SELECT m FROM jsonb_array_elements(objects) each, tidemark_data.meaning_of((each ->> 'object')::int4, each ->> 'kind', each) m),
    true, has_earlier_cutoff);
END $$;

-- Comes between want() and follow(). Unless it is to take all, it takes what has just been wanted.
CREATE FUNCTION tidemark_data.note_wanted_meanings(at int8, are_all bool, has_earlier_cutoff bool) RETURNS void
  LANGUAGE plpgsql SET plan_cache_mode = force_custom_plan AS $$
BEGIN
  PERFORM tidemark_data.note_meanings(
    at,
    ARRAY(SELECT m FROM tidemark_data.followed f, tidemark_data.meaning_of(f.object, f.kind, wanted) m WHERE are_all OR due_at = 0),
    are_all, has_earlier_cutoff);
  PERFORM tidemark_data.find_askers()
  WHERE are_all OR EXISTS (
    SELECT FROM tidemark_data.followed
    WHERE due_at = 0 AND (kind || '' IN ('VIEW', 'ROUTINE') OR wanted -> 'policies' <> '[]' OR EXISTS (SELECT FROM tidemark_data.meaning WHERE asks_reader)));
END $$;

-- For a server whose LSN has gone back.
CREATE FUNCTION tidemark_data.forget_meanings() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE tidemark_data.followed f SET due_at = 0 WHERE tidemark_data.guard_mark(f) <> '';
  DELETE FROM tidemark_data.meaning;
  DELETE FROM tidemark_data.former_meaning;
  PERFORM tidemark_data.guard_domains(false);
  DELETE FROM tidemark_data.unguarded_change;
  UPDATE tidemark_data.meanings_known SET since = 0, until = 0;
END $$;

CREATE FUNCTION tidemark_data.schemas_of(search_path text, reader name) RETURNS name[] LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS $$
BEGIN
  RETURN ARRAY(
    SELECT CASE WHEN '$user' = ANY (part) THEN reader ELSE coalesce(replace(part[1], '""', '"'), lower(part[2] COLLATE "C")) END
    FROM regexp_matches(search_path COLLATE "C", '"((?:[^"]|"")*)"|([^,[:space:]]+)', 'g') part);
END $$;

CREATE FUNCTION tidemark_data.require_meanings_of_snapshot() RETURNS void LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  IF (SELECT max(until) FROM tidemark_data.meanings_known) <@ tidemark.unguarded_lsns()
    AND nullif(current_setting('tidemark.allow_new_definitions', true), '')::bool IS NOT TRUE THEN
    RAISE 'an aggregate, cast, operator, type or function has been changed since this snapshot' USING ERRCODE = '40001',
      HINT = 'Try again, in a new transaction.';
  END IF;
END $$;

-- A change since an LSN that concerns every query there, or null.
CREATE FUNCTION tidemark_data.unguarded_change_since(lsn int8) RETURNS text LANGUAGE plpgsql STABLE PARALLEL SAFE SET jit = off AS $$
BEGIN
  RETURN (
    SELECT what FROM tidemark_data.unguarded_change
    WHERE since <= lsn AND lsn < until AND CASE WHEN what ^@ 'type ' THEN NOT tidemark_data.is_behind_guards(substr(what, 6), lsn) ELSE true END
    LIMIT 1);
END $$;

-- For the call that confirms a cut-off, since a later query may read no table.
CREATE FUNCTION tidemark.require_no_unguarded_change(lsn int8) RETURNS void LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$
BEGIN
  PERFORM tidemark.refuse_new_definition(what) FROM tidemark_data.unguarded_change_since(lsn) what WHERE what IS NOT NULL;
END $$;
GRANT EXECUTE ON FUNCTION tidemark.require_no_unguarded_change TO PUBLIC;

-- For a table that is read at a cut-off or pin: refuses what the objects' own guards cannot.
CREATE FUNCTION tidemark_data.require_same_meanings(lsn int8, search_path text, reader name) RETURNS boolean
  LANGUAGE plpgsql STABLE PARALLEL SAFE SET jit = off AS $$
DECLARE
  changed text := coalesce(
    tidemark_data.unguarded_change_since(lsn), (SELECT 'a view or function' FROM tidemark_data.meanings_known WHERE lsn < since LIMIT 1));
  path name[];
BEGIN
  IF changed IS NULL AND EXISTS (SELECT FROM tidemark_data.former_meaning WHERE lsn < until) THEN
    path := tidemark_data.schemas_of(search_path, reader);
    SELECT lower(kind) || ' ' || qualified INTO changed FROM tidemark_data.former_meaning,
      LATERAL (
        SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE relname = name AND array_position(path, nspname) > array_position(path, schema) OFFSET 0) namesake(id)
    WHERE lsn < until AND (since <= lsn OR kind = 'VIEW') AND is_vacated AND kind IN ('TABLE', 'VIEW') AND schema = ANY (path)
      AND (SELECT true FROM tidemark_data.locked_by_reader() locked WHERE locked = id LIMIT 1);
  END IF;
  changed := coalesce(changed, 'type ' || tidemark_data.changed_type(lsn, search_path, reader));
  RETURN changed IS NULL OR tidemark.refuse_new_definition(changed);
END $$;
