-- The source's casts, operators and checks of domains. PostgreSQL applies these where no definition names them, so the
-- replica has them too. Each calls a "wrapper": a function of Tidemark's whose body is a string, and so neither runs nor
-- needs the source's code until a reader calls it. The wrapper is the "routine" of its row in tidemark_data.followed.

-- Not truly IMMUTABLE: the planner calls it, and so leaves the source's code out of all that Tidemark runs.
CREATE FUNCTION tidemark.is_own_session() RETURNS bool LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS $$
BEGIN
  RETURN pg_has_role(session_user, (SELECT nspowner FROM pg_namespace WHERE nspname = 'tidemark'), 'USAGE')
    AND (current_setting('application_name') ^@ 'tidemark ' OR current_query() IS NULL); -- Autovacuum has no query.
END $$;

CREATE FUNCTION tidemark.refuse_null(domain text) RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
  RAISE not_null_violation USING MESSAGE = format('domain %s does not allow null values', domain);
END $$;
GRANT EXECUTE ON FUNCTION tidemark.is_own_session, tidemark.refuse_null TO PUBLIC;

CREATE FUNCTION tidemark_data.is_hook(kind text) RETURNS bool LANGUAGE sql IMMUTABLE RETURN kind IN ('CAST', 'OPERATOR', 'CHECK');

-- The types that a hook is for. One that this server lacks is null.
CREATE FUNCTION tidemark_data.types_of(wanted jsonb) RETURNS oid[] LANGUAGE plpgsql AS $$
BEGIN
  RETURN ARRAY(SELECT to_regtype(name)::oid FROM jsonb_array_elements_text(wanted -> 'hook' -> 'types') name);
END $$;

-- Drops what calls a wrapper.
CREATE FUNCTION tidemark_data.drop_hook(wrapper oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  statement text;
BEGIN
  FOR statement IN
    SELECT CASE classid
      WHEN 'pg_operator'::regclass THEN 'DROP OPERATOR ' || objid::regoperator
      WHEN 'pg_cast'::regclass THEN 'DROP CAST ' || (pg_identify_object(classid, objid, 0)).identity
      ELSE (SELECT format('ALTER DOMAIN %s DROP CONSTRAINT %I', contypid::regtype, conname) FROM pg_constraint WHERE oid = objid) END
    FROM pg_depend
    WHERE (refclassid, refobjid) = ('pg_proc'::regclass, wrapper) AND wrapper::regproc::text ~ '^tidemark_data[.](?!_tm_replaced_)'
      AND classid IN ('pg_operator'::regclass, 'pg_cast'::regclass, 'pg_constraint'::regclass)
  LOOP
    EXECUTE statement;
  END LOOP;
END $$;

CREATE FUNCTION tidemark_data.retire_operator(operator regoperator) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  aside text := format('tidemark_retired_0_%s_%s', operator::oid, (random() * 1e15)::int8);
BEGIN
  EXECUTE format('CREATE SCHEMA %1$I; SELECT tidemark.make_schema_private(%1$L); ALTER OPERATOR %s SET SCHEMA %1$I', aside, operator);
END $$;

-- Takes a hook out of force. Views may still use an operator, so that is only moved. A cast may have no function.
CREATE FUNCTION tidemark_data.detach_hook(f tidemark_data.followed) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  operator regoperator := (SELECT oid FROM pg_operator WHERE oid >= 16384 AND oprcode = f.routine::oid);
BEGIN
  IF operator IS NOT NULL THEN
    PERFORM tidemark_data.retire_operator(operator);
    RETURN;
  END IF;
  PERFORM tidemark_data.drop_hook(f.routine);
  EXECUTE coalesce((
    SELECT format('DROP CAST (%s AS %s)', castsource::regtype, casttarget::regtype) FROM pg_cast, pg_proc p
    WHERE f.kind = 'CAST' AND p.oid = f.routine AND (castfunc, castsource, casttarget) = (0, proargtypes[0], prorettype)), '');
END $$;

-- Takes away a copy of the hook that a user has made, so that the carried one can have its place. Views may use an
-- operator, so that is only moved.
CREATE FUNCTION tidemark_data.take_over_hook(wanted jsonb, types oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  options text := wanted -> 'hook' ->> 'options';
  called oid := CASE WHEN wanted ->> 'kind' <> 'CHECK' AND wanted ->> 'sql' <> '' THEN tidemark_data.holder_of(
    wanted || jsonb_build_object('kind', 'ROUTINE', 'name', substring(wanted ->> 'sql' FROM '^(.*)[(]'))) ELSE 0 END;
BEGIN
  CASE wanted ->> 'kind'
    WHEN 'OPERATOR' THEN
      PERFORM tidemark_data.retire_operator(oid) FROM pg_operator WHERE oid = to_regoperator(wanted ->> 'name') AND oprcode = called;
    WHEN 'CAST' THEN
      EXECUTE coalesce((
        SELECT 'DROP CAST ' || (wanted ->> 'name') FROM pg_cast
        WHERE (castsource, casttarget, castfunc) = (types[1], types[2], called)
          AND castcontext::text = coalesce(lower(substring(options FROM ' AS (.)')), 'e')), '');
    ELSE
      EXECUTE coalesce((
        SELECT format('ALTER DOMAIN %s DROP CONSTRAINT %I', contypid::regtype, conname) FROM pg_constraint
        WHERE contypid = types[1] AND quote_ident(conname) = options AND pg_get_expr(conbin, 0) = wanted ->> 'sql'), '');
  END CASE;
END $$;

CREATE FUNCTION tidemark_data.make_hook(wanted jsonb, types oid[]) RETURNS regprocedure LANGUAGE plpgsql
  SET check_function_bodies = off AS $$
DECLARE
  hook record;
  name text := format('tidemark_data.%s_%s_wrapper', lower(wanted ->> 'kind'), replace(gen_random_uuid()::text, '-', ''));
BEGIN
  SELECT * INTO hook FROM jsonb_to_record(wanted || (wanted -> 'hook'))
    each(kind text, name text, arguments text, sql text, search_path text, result text, options text);
  EXECUTE CASE hook.kind
    WHEN 'CHECK' THEN format(
      'CREATE FUNCTION %1$s(value %s) RETURNS bool LANGUAGE sql STABLE SET search_path = %s AS %L; '
      'ALTER DOMAIN %s ADD CONSTRAINT %s CHECK (CASE WHEN tidemark.is_own_session() THEN true ELSE %1$s(VALUE) END) NOT VALID',
      name, hook.arguments, hook.search_path, 'SELECT ' || hook.sql, hook.name, hook.options)
    -- For Tidemark a cast stays what it would be without this one: a conversion through text.
    WHEN 'CAST' THEN format(
      'CREATE FUNCTION %s(%s) RETURNS %s LANGUAGE plpgsql STABLE AS %L; CREATE CAST %s %s', name, hook.arguments, hook.result,
      format(
        'DECLARE plain record; BEGIN IF NOT tidemark.is_own_session() THEN RETURN %s; END IF; '
        'EXECUTE pg_catalog.format(%L, $1, %L) INTO plain; RETURN plain.value; END',
        coalesce(nullif(hook.sql, ''), 'NULL'), 'SELECT %L::%s AS value', hook.result),
      hook.name, format(hook.options, name))
    ELSE format(
      'CREATE FUNCTION %1$s(%s) RETURNS %s LANGUAGE sql %s AS %L; CREATE OPERATOR %s (FUNCTION = %1$s, %7$s RIGHTARG = %s)',
      name, hook.arguments, hook.result, hook.options, 'SELECT ' || hook.sql, substring(hook.name FROM '^(?:"[^"]*"|[^"(])*'),
      'LEFTARG = ' || types[cardinality(types) - 1]::regtype || ',', types[cardinality(types)]::regtype) END;
  EXECUTE format('GRANT EXECUTE ON FUNCTION %s TO PUBLIC', name);
  RETURN to_regproc(name);
END $$;

CREATE FUNCTION tidemark_data.follow_hook(f tidemark_data.followed) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  types oid[] := tidemark_data.types_of(f.wanted);
  digest text := md5((f.wanted - 'object')::text) || types::text;
  wrapper regprocedure := tidemark_data.present(f);
  failure text;
BEGIN
  IF wrapper IS NOT NULL AND f.made IS DISTINCT FROM digest THEN
    -- If only its types have been replaced, the old ones keep it for as long as anything uses it.
    PERFORM tidemark_data.detach_hook(f) WHERE (f.made ^@ left(digest, 32)) IS NOT TRUE OR f.kind = 'CHECK' AND NOT f.rebinds;
    UPDATE tidemark_data.followed SET made = NULL, due_at = 0
    WHERE (object, kind) IN (SELECT * FROM tidemark_data.followed_users_of('ROUTINE', wrapper));
    INSERT INTO tidemark_data.spent (routine) VALUES (wrapper);
    wrapper := NULL;
  END IF;
  -- Nothing can use it without its types.
  IF wrapper IS NULL AND array_position(types, NULL) IS NULL THEN
    BEGIN
      IF f.wanted ->> 'obstacle' <> '' THEN
        RAISE '%', f.wanted ->> 'obstacle';
      ELSIF f.kind = 'CHECK' AND f.wanted -> 'hook' ->> 'result' <> 'pure' AND to_regclass('tidemark_data.head') IS NOT NULL THEN
        RAISE 'a head would test every value that it reads from a shard, and stored values need not pass this check';
      END IF;
      PERFORM tidemark_data.take_over_hook(f.wanted, types);
      wrapper := tidemark_data.make_hook(f.wanted, types);
      UPDATE tidemark_data.followed SET due_at = 0 WHERE problem IS NOT NULL AND kind || '' IN ('VIEW', 'ROUTINE', 'TABLE');
    EXCEPTION
      WHEN lock_not_available OR deadlock_detected OR disk_full THEN
        RAISE;
      WHEN OTHERS THEN
        failure := left(SQLERRM, 500);
    END;
  END IF;
  UPDATE tidemark_data.followed SET made = digest, routine = wrapper, rebinds = false WHERE (object, kind) = (f.object, f.kind);
  PERFORM tidemark_data.note_lack(f, failure, ARRAY['LATE_BINDING', CASE f.kind WHEN 'CHECK' THEN 'OWN_TYPES' END]);
END $$;

-- Tables get their types before the LSN is published, and a body in a string finds those at once. So their hooks are
-- made when that transaction commits.
CREATE FUNCTION tidemark_data.rebind_hook() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  PERFORM tidemark_data.follow_hook(f) FROM tidemark_data.followed f
  WHERE (object, kind) = (NEW.object, NEW.kind) AND rebinds AND wanted IS NOT NULL;
  RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER rebind_hook AFTER UPDATE OF rebinds ON tidemark_data.followed INITIALLY DEFERRED
  FOR EACH ROW WHEN (NEW.rebinds AND tidemark_data.is_hook(NEW.kind)) EXECUTE FUNCTION tidemark_data.rebind_hook();
ALTER TABLE tidemark_data.followed ENABLE ALWAYS TRIGGER rebind_hook;

-- PostgreSQL rewrites a table to add a column of a domain that has checks. This takes them away until the commit.
CREATE FUNCTION tidemark_data.suspend_checks() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM tidemark_data.detach_hook(f) FROM tidemark_data.followed f WHERE kind = 'CHECK' AND made IS NOT NULL;
  UPDATE tidemark_data.followed SET made = NULL, rebinds = true WHERE kind = 'CHECK' AND made IS NOT NULL;
END $$;
