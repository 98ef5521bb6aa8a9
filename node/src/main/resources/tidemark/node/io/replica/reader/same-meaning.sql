-- A carried definition has to mean what it does on the source, or fail. PostgreSQL parses views, policies and some
-- bodies when they are made, so those are compared with the source's. It parses a body in a string when that runs. For
-- those, every name and cast has to lead to the source's object or to an error.

-- Records why the server lacks something that PostgreSQL would apply unasked, or that it no longer does. Meanwhile no
-- definition with one of these WantedObject.Traits is carried.
CREATE FUNCTION tidemark_data.note_lack(f tidemark_data.followed, reason text, traits text[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE tidemark_data.followed SET due_at = NULL, problem = reason, blocks = CASE WHEN reason IS NOT NULL THEN traits END
  WHERE (object, kind) = (f.object, f.kind);
  IF (reason IS NULL) <> (f.blocks IS NULL) THEN
    UPDATE tidemark_data.followed SET made = CASE WHEN kind <> 'TABLE' THEN made END, due_at = 0 WHERE wanted -> 'traits' ?| traits;
  END IF;
END $$;

-- Something of the source's that only an operator can create here.
CREATE FUNCTION tidemark_data.follow_prerequisite(f tidemark_data.followed) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  name text := f.wanted ->> 'name';
  word text := f.wanted -> 'hook' ->> 'options';
  is_here bool;
BEGIN
  CASE word
    WHEN 'CAST' THEN is_here := EXISTS (SELECT FROM pg_cast WHERE ARRAY[castsource, casttarget] = (SELECT tidemark_data.types_of(f.wanted)));
    WHEN 'OPERATOR' THEN is_here := to_regoperator(name) IS NOT NULL;
    WHEN 'FUNCTION' THEN is_here := EXISTS (SELECT FROM pg_proc WHERE oid >= 16384 AND oid::regprocedure::text = name);
    WHEN 'EXTENSION' THEN is_here := EXISTS (SELECT FROM pg_extension WHERE quote_ident(extname) = name);
    WHEN 'TEXT SEARCH CONFIGURATION' THEN is_here := f.wanted -> 'hook' ->> 'result' = coalesce((
      SELECT md5(string_agg(concat_ws(' ', maptokentype, mapdict::regdictionary), ',' ORDER BY maptokentype, mapseqno))
      FROM pg_ts_config_map WHERE mapcfg = (SELECT oid FROM pg_ts_config WHERE oid::regconfig::text = name)), '');
    -- One that is missing answers nothing.
    WHEN 'TEXT SEARCH DICTIONARY' THEN is_here := NOT EXISTS (
      SELECT FROM pg_ts_dict WHERE oid::regdictionary::text = name AND md5(concat(dictinitoption)) <> f.wanted -> 'hook' ->> 'result');
    ELSE is_here := EXISTS (SELECT FROM pg_opclass WHERE format('%s.%I', opcnamespace::regnamespace, opcname) = name);
  END CASE;
  PERFORM tidemark_data.note_lack(
    f, CASE WHEN NOT is_here THEN 'Tidemark cannot create it safely; make it the same on the replica' END,
    ARRAY[CASE WHEN word = 'OPERATOR CLASS' THEN 'CODE' WHEN word ^@ 'TEXT SEARCH' THEN 'TEXT_SEARCH' ELSE 'LATE_BINDING' END]);
END $$;

CREATE FUNCTION tidemark_data.require_nothing_lacking(wanted jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  lacking tidemark_data.followed;
BEGIN
  SELECT * INTO lacking FROM tidemark_data.followed f
  WHERE problem IS NOT NULL AND require_nothing_lacking.wanted -> 'traits' ?| blocks ORDER BY object LIMIT 1;
  IF FOUND THEN
    RAISE 'it may depend on the % %, which the replica lacks: %',
      lower(CASE lacking.kind WHEN 'PREREQUISITE' THEN lacking.wanted -> 'hook' ->> 'options' WHEN 'CHECK' THEN 'check of' ELSE lacking.kind END),
      lacking.wanted ->> 'name', lacking.problem;
  END IF;
END $$;

-- Runs a statement with text that the source has printed. That names no schema for the "=" of USING, NULLIF and their like.
CREATE FUNCTION tidemark_data.run_printed(statement text, wanted jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM set_config('search_path', coalesce(wanted ->> 'search_path', current_setting('search_path')), true);
  EXECUTE statement;
END $$;

-- A parsed definition must call the functions and operators that it calls on the source, also through casts.
CREATE FUNCTION tidemark_data.require_same_calls(word text, id oid, wanted jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  differing record;
BEGIN
  SELECT coalesce(here, there) AS name, here IS NULL AS is_missing INTO differing
  FROM (
      SELECT DISTINCT CASE refclassid
        WHEN 'pg_operator'::regclass THEN (SELECT oprname::text FROM pg_operator WHERE oid = refobjid)
        WHEN 'pg_proc'::regclass THEN coalesce(
          (SELECT (parse_ident(f.wanted ->> 'sql', false))[2] FROM tidemark_data.followed f WHERE routine = refobjid AND kind || '' = 'CAST'),
          (SELECT proname::text FROM pg_proc WHERE oid = refobjid AND NOT proname ^@ 'tidemark_cast_'
             AND pronamespace NOT IN ('tidemark'::regnamespace, 'tidemark_data'::regnamespace))) END COLLATE "C"
      FROM tidemark_data.used_by(word, id) WHERE refobjid >= 16384) called(here)
    FULL JOIN jsonb_array_elements_text(wanted -> 'calls') there ON here = there
  WHERE num_nulls(here, there) = 1;
  IF FOUND THEN
    RAISE 'as PostgreSQL prints it, it would % here, unlike on the source',
      CASE WHEN differing.is_missing THEN 'not call ' ELSE 'call ' END || differing.name;
  END IF;
END $$;

-- A routine, relation or type that is missing must not let a namesake answer for it: another overload, or one further
-- along a search path. So it then gets a "stub" under its name, which raises an error.
CREATE TABLE tidemark_data.stubs (object int4, kind text, relation regclass, routine regprocedure, PRIMARY KEY (object, kind));

-- The planner calls it.
CREATE FUNCTION tidemark.refuse_missing(name text) RETURNS bool LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS $$
BEGIN
  RAISE feature_not_supported USING MESSAGE = format('%s is not carried to the replica', name),
    HINT = 'The view tidemark.not_carried gives the reason, unless it is a table that is not replicated.';
END $$;
GRANT EXECUTE ON FUNCTION tidemark.refuse_missing TO PUBLIC;

CREATE FUNCTION tidemark_data.remove_stub(stub tidemark_data.stubs) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  DELETE FROM tidemark_data.stubs WHERE (object, kind) = (stub.object, stub.kind);
  PERFORM tidemark_data.move_aside('ROUTINE', oid) FROM pg_proc WHERE oid = stub.routine;
  PERFORM tidemark_data.move_aside('VIEW', oid) FROM pg_class WHERE oid = stub.relation;
  INSERT INTO tidemark_data.spent (relation, routine) VALUES (stub.relation, stub.routine);
END $$;

-- Returns false if it has to go on in another transaction, after making so many.
CREATE FUNCTION tidemark_data.follow_stubs(most int) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
  f tidemark_data.followed;
  refusal text;
BEGIN
  PERFORM tidemark_data.remove_stub(s) FROM tidemark_data.stubs s
  WHERE coalesce(relation::oid, routine::oid) IS DISTINCT FROM (
    SELECT tidemark_data.holder_of(CASE kind WHEN 'TYPE' THEN wanted - 'kind' ELSE wanted END) FROM tidemark_data.followed
    WHERE (object, kind) = (s.object, s.kind) AND (problem IS NOT NULL OR is_absent));
  FOR f IN
    SELECT missing.*
    FROM (SELECT * FROM tidemark_data.followed WHERE (problem IS NOT NULL OR is_absent) AND kind || '' IN ('TABLE', 'VIEW', 'TYPE', 'ROUTINE') OFFSET 0) missing,
      CAST((parse_ident(wanted ->> 'name'))[2] AS name) bare
    WHERE CASE
      WHEN CASE kind WHEN 'ROUTINE' THEN EXISTS (SELECT FROM pg_proc WHERE proname = bare AND pronamespace::regnamespace::text !~ '^(tidemark|pg_temp)')
        ELSE EXISTS (SELECT FROM pg_type WHERE typname = bare AND typnamespace::regnamespace::text !~ '^(tidemark|pg_|information_schema$)') END
      THEN tidemark_data.holder_of(wanted) IS NULL END
  LOOP
    IF most <= 0 THEN
      RETURN false;
    END IF;
    refusal := format('tidemark.refuse_missing(%L)', lower(f.kind) || ' ' || (f.wanted ->> 'name'));
    BEGIN
      PERFORM tidemark_data.in_same_schema((parse_ident(f.wanted ->> 'name'))[1], CASE f.kind
        WHEN 'ROUTINE' THEN format(
          'CREATE FUNCTION %s(%s) RETURNS %s LANGUAGE plpgsql AS %L', f.wanted ->> 'name', f.wanted -> 'signature' ->> 0,
          coalesce((SELECT oid::regtype FROM pg_type WHERE oid = to_regtype(f.wanted -> 'signature' ->> 1) AND typtype <> 'p' AND oid < 16384), 'bool'),
          'BEGIN RETURN ' || refusal || '; END')
        ELSE format('CREATE VIEW %s AS SELECT WHERE %s', f.wanted ->> 'name', refusal) END);
      INSERT INTO tidemark_data.stubs VALUES (
        f.object, f.kind, CASE WHEN f.kind <> 'ROUTINE' THEN to_regclass(f.wanted ->> 'name') END,
        CASE f.kind WHEN 'ROUTINE' THEN tidemark_data.holder_of(f.wanted) END);
      most := most - 1;
    EXCEPTION WHEN syntax_error_or_access_rule_violation OR feature_not_supported OR invalid_schema_name THEN
      NULL; -- An argument has a type that this server lacks, or that no call in SQL can pass.
    END;
  END LOOP;
  -- A search path skips a schema that the reader may not use.
  PERFORM tidemark_data.follow_schema(each) FROM tidemark_data.followed each
  WHERE FOUND AND kind = 'SCHEMA' AND wanted IS NOT NULL AND made IS DISTINCT FROM to_regnamespace(wanted ->> 'name')::oid::text;
  RETURN true;
END $$;
