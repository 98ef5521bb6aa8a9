-- A routine that could not be replaced in place stays under another name, for what users have built on it. It then calls
-- its successor, or raises an error. Its row is written directly, since to parse its defaults could run its owner's code.

-- Whether a value of one type means the same as its text in the other, which has replaced it.
CREATE FUNCTION tidemark_data.is_same_shape(old oid, new oid) RETURNS bool LANGUAGE plpgsql STABLE AS $$
DECLARE
  a pg_type;
  b pg_type;
BEGIN
  IF (old <> new) IS NOT TRUE THEN
    RETURN (old = new) IS TRUE;
  END IF;
  SELECT * INTO a FROM pg_type WHERE oid = old;
  SELECT * INTO b FROM pg_type WHERE oid = new;
  RETURN a.typtype = b.typtype AND CASE a.typtype
    WHEN 'e' THEN true
    WHEN 'd' THEN tidemark_data.is_same_shape(a.typbasetype, b.typbasetype) AND a.typtypmod = b.typtypmod
    WHEN 'c' THEN NOT EXISTS (
      WITH listed AS (
        SELECT *, row_number() OVER (PARTITION BY attrelid ORDER BY attnum) AS place FROM pg_attribute
        WHERE attrelid IN (a.typrelid, b.typrelid) AND attnum > 0 AND NOT attisdropped)
      SELECT FROM (SELECT * FROM listed WHERE attrelid = a.typrelid) x
        FULL JOIN (SELECT * FROM listed WHERE attrelid = b.typrelid) y USING (place, attname, atttypmod)
      WHERE NOT tidemark_data.is_same_shape(x.atttypid, y.atttypid))
    ELSE a.typelem >= 16384 AND tidemark_data.is_same_shape(a.typelem, b.typelem) END IS TRUE;
END $$;

-- The query by which a routine calls its successor. Null if their arguments or results do not fit.
CREATE FUNCTION tidemark_data.forwarding_query(former oid, successor oid) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  RETURN (
    SELECT format(
      'SELECT %s.%I(%s)%s', new.pronamespace::regnamespace, new.proname, arguments,
      CASE WHEN old.prorettype <> new.prorettype THEN '::pg_catalog.text::' || old.prorettype::regtype END)
    FROM pg_proc old, pg_proc new,
      LATERAL (
        SELECT string_agg(
            concat(
              CASE WHEN place = new.pronargs AND new.provariadic <> 0 THEN 'VARIADIC ' END, '$', place,
              CASE WHEN a <> b THEN '::pg_catalog.text::' || b::regtype END),
            ', ' ORDER BY place),
          bool_and(tidemark_data.is_same_shape(a, b))
        FROM unnest(old.proargtypes::oid[], new.proargtypes::oid[]) WITH ORDINALITY each(a, b, place)) inputs(arguments, fit)
    WHERE (old.oid, new.oid) = (former, successor) AND fit IS NOT FALSE AND (old.proretset, old.prokind) = (new.proretset, new.prokind)
      AND tidemark_data.is_same_shape(old.prorettype, new.prorettype)
      AND (old.proargnames, old.proargmodes) IS NOT DISTINCT FROM (new.proargnames, new.proargmodes)
      AND regexp_replace(pg_get_expr(old.proargdefaults, 0), '::[\w."]+', '', 'g')
        IS NOT DISTINCT FROM regexp_replace(pg_get_expr(new.proargdefaults, 0), '::[\w."]+', '', 'g'));
END $$;

-- The PL/pgSQL by which a former routine refuses.
CREATE FUNCTION tidemark_data.refusing_body(name text) RETURNS text LANGUAGE sql STABLE
RETURN format(
  'BEGIN RAISE undefined_function USING MESSAGE = %L, HINT = %L; END', format('function %s has been dropped or changed', name),
  'A view, index or check that was created on the replica before that change calls it. Create that again.');

-- Makes a function that refuses for a former routine, and returns its name. That begins with the routine's own, in the
-- same schema, so it outlasts a promotion. For types that PL/pgSQL cannot take it is any_in(), which only raises an error.
CREATE FUNCTION tidemark_data.make_refusal(former pg_proc, name text, suffix text, inputs oid[], result regtype) RETURNS text
  LANGUAGE plpgsql AS $$
DECLARE
  refusal text := format('%s.%I', former.pronamespace::regnamespace, former.proname || suffix);
  types text := array_to_string(inputs::regtype[], ', ');
BEGIN
  IF former.provariadic = '"any"'::regtype THEN
    types := regexp_replace(types, '"any"$', 'VARIADIC "any"');
  END IF;
  EXECUTE format(
    'CREATE OR REPLACE FUNCTION %1$s(%2$s) RETURNS %3$s LANGUAGE %4$s; GRANT EXECUTE ON FUNCTION %1$s(%2$s) TO PUBLIC',
    refusal, types, result,
    CASE WHEN EXISTS (SELECT FROM pg_type WHERE oid = ANY (inputs || result::oid) AND typtype = 'p' AND typname !~ '^(any.|_?record|void)')
      THEN $sql$internal AS 'any_in'$sql$ ELSE format('plpgsql AS %L', tidemark_data.refusing_body(name)) END);
  RETURN refusal;
END $$;

-- An aggregate has no body. It gets its successor's definition if that fits, and otherwise functions that refuse.
CREATE FUNCTION tidemark_data.lead_former_aggregate(former pg_proc, name text, successor oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  replacing text := format('CREATE OR REPLACE AGGREGATE %s.%I', former.pronamespace::regnamespace, former.proname);
  inputs oid[] := ARRAY(SELECT unnest(former.proargtypes::oid[]));
  old pg_aggregate := (SELECT a FROM pg_aggregate a WHERE aggfnoid = former.oid);
  -- A VARIADIC argument can be direct too.
  aggregated oid[] := inputs[least(old.aggnumdirectargs + 1, former.pronargs):];
BEGIN
  BEGIN
    PERFORM tidemark_data.run_printed(replacing || substr(wanted ->> 'sql', length('CREATE AGGREGATE ' || name) + 1), wanted)
    FROM pg_proc new, tidemark_data.followed
    WHERE (new.oid, prokind, proargtypes) = (successor, 'a', former.proargtypes) AND former.oid = ANY (former_routines::oid[]);
    IF FOUND THEN
      RETURN;
    END IF;
  EXCEPTION WHEN invalid_function_definition OR wrong_object_type THEN
    NULL;
  END;
  EXECUTE format(
    '%s(%s) (SFUNC = %s, STYPE = bool, FINALFUNC = %s, FINALFUNC_EXTRA%s)', replacing,
    coalesce(nullif(pg_get_function_arguments(former.oid), ''), '*'),
    tidemark_data.make_refusal(former, name, '_step', 'bool'::regtype::oid || aggregated, 'bool'),
    tidemark_data.make_refusal(former, name, '_refusal', 'bool'::regtype::oid || inputs, former.prorettype),
    CASE old.aggkind WHEN 'h' THEN ', HYPOTHETICAL' END);
END $$;

-- For a former function that a restore needs, and that a view or routine calls too. Its body moves to another function,
-- which it calls if that is still the source's, or under the check_function_bodies = off with which every dump begins.
CREATE FUNCTION tidemark_data.keep_body_for_restores(former pg_proc, name text, is_current bool) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  keeper text := format('%s.%I', former.pronamespace::regnamespace, former.proname || '_body');
  id oid := to_regproc(keeper);
BEGIN
  IF id IS NULL THEN
    EXECUTE format(
      'CREATE FUNCTION %s(%s) RETURNS %s LANGUAGE plpgsql AS %L', keeper, pg_get_function_identity_arguments(former.oid),
      pg_get_function_result(former.oid), 'BEGIN END');
    id := to_regproc(keeper);
    PERFORM tidemark_data.set_owner('ROUTINE', id, pg_get_userbyid(former.proowner)), tidemark_data.set_grants('ROUTINE', id, '[]');
    UPDATE pg_proc
    SET (prolang, prosrc, prosqlbody, proconfig, prosecdef, proisstrict, proparallel) = (
      former.prolang, former.prosrc, former.prosqlbody, former.proconfig, former.prosecdef, former.proisstrict, former.proparallel)
    WHERE oid = id;
    INSERT INTO pg_depend
    SELECT classid, id, 0, refclassid, refobjid, refobjsubid, deptype FROM pg_depend
    WHERE (classid, objid, deptype) = ('pg_proc'::regclass, former.oid, 'n') AND refclassid <> 'pg_namespace'::regclass
    UNION ALL SELECT 'pg_proc'::regclass, former.oid, 0, 'pg_proc'::regclass, id, 0, 'n';
  END IF;
  UPDATE pg_proc
  SET prosqlbody = NULL, proconfig = NULL, proisstrict = false, proparallel = 'u', prolang = (SELECT oid FROM pg_language WHERE lanname = 'sql'),
    prosrc = format(
      'SELECT %s() WHERE %s; SELECT %s(%s%s)', tidemark_data.make_refusal(former, name, '_refusal', NULL, 'void'),
      CASE WHEN is_current THEN 'false' ELSE $sql$pg_catalog.current_setting('check_function_bodies')::bool$sql$ END, keeper,
      (SELECT string_agg('$' || place || ', ', '') FROM generate_series(1, pronargs - 1) place),
      concat(CASE WHEN provariadic <> 0 THEN 'VARIADIC ' END, '$' || nullif(pronargs, 0)))
  WHERE oid = former.oid;
END $$;

-- Whether a view or routine that readers can name calls the function.
CREATE FUNCTION tidemark_data.do_readers_call(routine oid) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM tidemark_data.callers_of(routine)
    WHERE CASE catalog
      WHEN 'pg_rewrite'::regclass THEN (SELECT NOT relname ^@ '_tm_replaced_' FROM pg_rewrite r JOIN pg_class c ON c.oid = ev_class WHERE r.oid = id)
      WHEN 'pg_proc'::regclass THEN (
        SELECT NOT proname ^@ '_tm_replaced_' AND pronamespace <> 'tidemark_data'::regnamespace FROM pg_proc WHERE oid = id) END);
END $$;

-- Points a routine's former ones at their successor, or at nothing. Returns those that are still used.
-- An index goes on only with the same definition, whose digest is the former routine's comment.
CREATE FUNCTION tidemark_data.lead_former_routines(formers regprocedure[], name text, successor oid, digest text) RETURNS regprocedure[]
  LANGUAGE plpgsql AS $$
DECLARE
  former pg_proc;
  is_current bool;
  query text;
  kept regprocedure[];
  is_promoted bool := to_regclass('tidemark.promotion') IS NOT NULL;
BEGIN
  FOR former IN SELECT * FROM pg_proc WHERE oid = ANY (formers::oid[]) AND proname ^@ '_tm_replaced_' LOOP
    IF NOT EXISTS (SELECT FROM tidemark_data.users_of('ROUTINE', former.oid)) THEN
      PERFORM tidemark_data.spend('ROUTINE', oid) FROM pg_proc
      WHERE proname = ANY (ARRAY(SELECT (former.proname || unnest(ARRAY['', '_refusal', '_step', '_body']))::name))
        AND pronamespace = former.pronamespace;
      CONTINUE;
    END IF;
    kept := kept || former.oid::regprocedure;
    is_current := (obj_description(former.oid, 'pg_proc') = digest) IS TRUE;
    CONTINUE WHEN is_promoted AND (former.prokind = 'a' OR tidemark_data.does_tidemark_call(former.oid));
    -- It keeps its body if it is needed to load a table's rows, as a restore does. A promoted database's dump has its successor.
    IF former.prokind = 'a' OR tidemark_data.does_tidemark_call(former.oid) OR NOT is_promoted AND EXISTS (
        SELECT FROM tidemark_data.callers_of(former.oid) WHERE catalog IN ('pg_constraint'::regclass, 'pg_attrdef'::regclass)) THEN
      PERFORM tidemark_data.set_grants('ROUTINE', former.oid, '[]');
      IF former.prokind = 'a' THEN
        PERFORM tidemark_data.lead_former_aggregate(former, name, successor);
      ELSIF tidemark_data.do_readers_call(former.oid) AND NOT tidemark_data.does_tidemark_call(former.oid) THEN
        PERFORM tidemark_data.keep_body_for_restores(former, name, is_current);
      END IF;
      CONTINUE;
    END IF;
    query := CASE WHEN is_current OR NOT tidemark_data.may_run_as_tidemark(former.oid)
      THEN tidemark_data.forwarding_query(former.oid, successor) END;
    UPDATE pg_proc old
    SET prosqlbody = NULL, prosecdef = false, proleakproof = false, proconfig = NULL,
      -- An aggregate treats nulls and its first value by whether its functions are strict.
      proisstrict = proisstrict AND query IS NOT NULL AND EXISTS (
        SELECT FROM pg_depend JOIN pg_aggregate ON aggfnoid = objid
        WHERE (classid, refclassid, refobjid) = ('pg_proc'::regclass, 'pg_proc'::regclass, former.oid)),
      prolang = (SELECT oid FROM pg_language WHERE lanname = CASE WHEN query IS NULL THEN 'plpgsql' ELSE 'sql' END::name),
      prosrc = coalesce(query, tidemark_data.refusing_body(name)),
      (provolatile, proparallel) = (
        SELECT provolatile, proparallel FROM pg_proc WHERE oid = CASE WHEN query IS NULL THEN former.oid ELSE successor END)
    WHERE oid = former.oid;
    DELETE FROM pg_depend WHERE (classid, objid, refclassid, deptype) = ('pg_proc'::regclass, former.oid, 'pg_class'::regclass, 'n');
    -- The successor's own privileges decide.
    PERFORM tidemark_data.set_grants('ROUTINE', former.oid, jsonb_build_array(tidemark_data.grant_to(0, '')));
  END LOOP;
  RETURN kept;
END $$;
