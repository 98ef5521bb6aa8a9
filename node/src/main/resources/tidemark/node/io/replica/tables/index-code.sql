-- An index holds what its functions returned. The source may reindex or reload a table after changing one of those, so
-- such an index is built again here. The catalogs do not show what a body calls, so this goes by the names in its text.
-- A generation has no such index, since TrustedNames refuses the source's functions there.
-- See journal/bugs/an-index-kept-a-replaced-functions-results.md.

-- A digest of what the object was last made of, if an index's code can depend on it.
ALTER TABLE tidemark_data.followed ADD code text;

-- The indexes with users' code that RealIndexBuilder is building, and that the catalogs may not show yet.
CREATE TABLE tidemark_data.begun_index (relation regclass NOT NULL, definition text NOT NULL);

-- All that may be a name. A comment or a string can have an odd quote, so the text on either side of one counts.
CREATE FUNCTION tidemark_data.names_in(code text) RETURNS name[] LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN ARRAY(
    SELECT tidemark_data.words_of(code)::name
    UNION SELECT regexp_split_to_table(lower(code COLLATE "C"), '[[:space:]!-#%-/:-@[-^{-~]+')::name
    UNION SELECT replace(regexp_split_to_table(code COLLATE "C", '(?<!")"(?!")'), '""', '"')::name);
END $$;

-- Those among them that may be in any schema: all but s.f(, and s.f' as in a guard's message. r.f can call any f(r).
CREATE FUNCTION tidemark_data.bare_names_in(code text) RETURNS name[] LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN tidemark_data.names_in(regexp_replace(code COLLATE "C", '[.]("\w+"|\w+)[('']', ' ', 'g'));
END $$;

-- Whether a routine with these names in it may handle a value of a user's type.
CREATE FUNCTION tidemark_data.names_own_type(names name[]) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_type WHERE typname = ANY (names) AND (oid >= 16384 OR typname ~ '^(any.|record$)'));
END $$;

-- The routines that some text may come to run, but for PostgreSQL's own and the extensions'. A cast needs no name in a body.
CREATE FUNCTION tidemark_data.reached_code(code text) RETURNS TABLE (body text) LANGUAGE plpgsql ROWS 2 SET jit = off AS $$
BEGIN
  RETURN QUERY WITH RECURSIVE reached(routine, printed) AS (
    SELECT 0::oid, code COLLATE "C"
    UNION
    SELECT p.oid, CASE prokind WHEN 'a' THEN quote_ident(proname) ELSE pg_get_functiondef(p.oid) END COLLATE "C"
    FROM reached, tidemark_data.names_in(printed) names, tidemark_data.bare_names_in(printed) bare,
      LATERAL (
        SELECT oid FROM pg_proc
        WHERE proname = ANY (names) AND pronamespace NOT IN ('tidemark'::regnamespace, 'tidemark_data'::regnamespace)
          AND (proname = ANY (bare) OR (SELECT nspname FROM pg_namespace n WHERE n.oid = pronamespace) = ANY (names))
        UNION SELECT oprcode::oid FROM pg_operator WHERE oid >= 16384 AND strpos(printed, oprname) > 0
        UNION SELECT castfunc FROM pg_cast
        WHERE oid >= 16384 AND routine <> 0 AND (greatest(castsource, casttarget) < 16384 OR tidemark_data.names_own_type(names))
        UNION SELECT amproc::oid FROM pg_opclass JOIN pg_amproc ON amprocfamily = opcfamily WHERE opcname = ANY (names)
        UNION SELECT refobjid FROM pg_depend WHERE (classid, objid, refclassid) = ('pg_proc'::regclass, routine, 'pg_proc'::regclass)) called(id),
      LATERAL (SELECT * FROM pg_proc WHERE oid = id AND id >= 16384 OFFSET 0) p
    WHERE (prokind = 'a' OR prolang NOT IN (SELECT oid FROM pg_language WHERE lanname IN ('internal', 'c')))
      AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = ('pg_proc'::regclass, p.oid, 'e') OFFSET 0))
  SELECT printed COLLATE "default" FROM reached WHERE routine <> 0;
END $$;

-- Whether it may read rows, or run SQL that it puts together. Nothing then tells when its results change. And a batch
-- writes its tables in another order than the source did. A carried cast counts, which is another for Tidemark (hooks.sql).
CREATE FUNCTION tidemark_data.may_read_tables(code text) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM tidemark_data.reached_code(code)
    WHERE body COLLATE "C" ~* '\m(execute|ts_stat|ts_rewrite|\w+_to_xml\w*|dblink\w*|crosstab\d?)\M'
      OR EXISTS (
        SELECT FROM tidemark_data.names_in(substring(body COLLATE "C" FROM '(?i)\m(?:from|table)\M.*')) names, pg_class
        WHERE relname = ANY (names) AND oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f', 'S')
          AND relnamespace::regnamespace::text !~ '^(tidemark(_data|_retired_.*)?|pg_temp_.*)$'));
END $$;

-- Whether it may catch the failure of a domain's check, which Tidemark's sessions skip (hooks.sql).
CREATE FUNCTION tidemark_data.may_try_a_domain(code text) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  RETURN (
      SELECT bool_or(body COLLATE "C" ~* '(?<!raise\s)\mexception\M|\mpg_input_|\mon\s+error\M|\mjson_(value|query|table)\M|_valid\M')
        AND bool_or(tidemark_data.names_own_type(tidemark_data.names_in(body)))
      FROM tidemark_data.reached_code(code)) IS TRUE
    AND EXISTS (SELECT FROM pg_type WHERE oid >= 16384 AND typtype = 'd');
END $$;

-- Whether one of the source's indexes is held back for either reason. One with a single parenthesis has no expression.
CREATE FUNCTION tidemark_data.is_unfit_index(p tidemark_data.part) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  RETURN CASE WHEN p.kind = 'INDEX' AND p.definition LIKE '%(%(%'
    THEN tidemark_data.may_read_tables(p.definition) OR tidemark_data.may_try_a_domain(p.definition) ELSE false END;
END $$;

-- Whether a change to an object can change what some text computes. "names" are a routine's before and after, and then its schema's.
CREATE FUNCTION tidemark_data.may_compute_otherwise(code text, kind text, names name[]) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  RETURN tidemark_data.may_read_tables(code) OR EXISTS (
    SELECT FROM tidemark_data.reached_code(code), tidemark_data.names_in(body) used
    WHERE CASE kind
      WHEN 'ROUTINE' THEN used && names[1:2] AND (used && names[3:4] OR tidemark_data.bare_names_in(body) && names[1:2])
      ELSE kind NOT IN ('TYPE', 'CAST') OR tidemark_data.names_own_type(used) END);
END $$;

-- The indexes of replicated tables that such a change concerns, valid or not.
CREATE FUNCTION tidemark_data.outdated_indexes(kind text, names name[]) RETURNS SETOF pg_index LANGUAGE plpgsql ROWS 1 SET jit = off AS $$
BEGIN
  RETURN QUERY SELECT i.*
  FROM pg_index i JOIN tidemark_data.real_table ON relation = indrelid JOIN pg_class c ON c.oid = indexrelid
  WHERE relkind = 'i' AND NOT relname ^@ '_tm_dropped_' AND indexrelid = ANY (ARRAY(
    SELECT unnest(users)
    FROM (
      SELECT refclassid, refobjid, array_agg(objid) AS users FROM pg_depend
      WHERE refclassid = ANY ('{pg_proc, pg_operator, pg_opclass}'::regclass[]::oid[]) AND classid = 'pg_class'::regclass
        AND refobjid <> 'tidemark_data.row_hash'::regproc
      GROUP BY refclassid, refobjid OFFSET 0) used
    WHERE tidemark_data.may_compute_otherwise((pg_identify_object(refclassid, refobjid, 0)).identity, kind, names)));
END $$;

-- For a table whose columns have changed, and with them what a function gets that takes its whole row.
CREATE FUNCTION tidemark_data.unbuild_row_indexes(top oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM tidemark_data.unbuild_index(index) FROM unnest(ARRAY(
    WITH RECURSIVE below(member) AS (SELECT top UNION SELECT inhrelid FROM pg_inherits JOIN below ON inhparent = member)
    SELECT indexrelid FROM below JOIN pg_index ON indrelid = member JOIN pg_class c ON c.oid = indexrelid
    WHERE relkind = 'i' AND indisvalid AND strpos(concat(indexprs, indpred), ' :varattno 0 ') > 0)) index;
END $$;

-- For RealIndexBuilder. The lock orders it before or after any change of code.
CREATE FUNCTION tidemark_data.begin_index(source_oid int4, definition text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF EXISTS (SELECT FROM tidemark_data.reached_code(definition)) THEN
    PERFORM FROM tidemark_data.setup FOR NO KEY UPDATE;
    INSERT INTO tidemark_data.begun_index SELECT relation, definition FROM tidemark_data.real_table WHERE id = source_oid;
  END IF;
END $$;

-- A session keeps what the names in a body have led to, even if they now lead to another type or routine. Tidemark's own
-- sessions last for months.
CREATE FUNCTION tidemark_data.recompile_naming(names name[]) RETURNS void LANGUAGE plpgsql SET jit = off AS $$
DECLARE
  words text[] := ARRAY(SELECT (SELECT tidemark_data.words_of(each) LIMIT 1) FROM unnest(names) each);
BEGIN
  UPDATE pg_proc SET proname = proname
  WHERE oid = ANY (ARRAY(
    SELECT routine::oid FROM tidemark_data.meaning JOIN tidemark_data.followed USING (object, kind) WHERE kind = 'ROUTINE' AND uses && words));
END $$;

-- Runs when an object has been followed, or is gone. The first time that a server follows, nothing has changed: its
-- indexes are new, or were taken over together with their functions.
CREATE FUNCTION tidemark_data.follow_code() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
  digest text := md5(CASE
    WHEN new.kind = 'SETTINGS' THEN concat((SELECT settings FROM tidemark.source_roles WHERE name = 'public'))
    WHEN new.made IS NOT NULL THEN concat(new.wanted ->> 'name', new.wanted ->> 'sql', new.wanted -> 'hook') END);
  names name[];
BEGIN
  IF digest IS NOT DISTINCT FROM old.code THEN
    RETURN NULL;
  END IF;
  UPDATE tidemark_data.followed SET code = digest WHERE (object, kind) = (new.object, new.kind);
  IF old.code IS NULL AND (old.kind IN ('TYPE', 'SETTINGS') OR new.adopted IS NOT NULL OR (SELECT mark = '' FROM tidemark_data.following)) THEN
    RETURN NULL;
  ELSIF old.kind IN ('ROUTINE', 'TYPE') THEN
    names := ARRAY[(parse_ident(old.made_name))[2], (parse_ident(new.made_name))[2], (parse_ident(old.made_name))[1], (parse_ident(new.made_name))[1]];
    PERFORM tidemark_data.recompile_naming(names[1:2])
    WHERE old.kind = 'TYPE' OR (old.routine, old.made_name) IS DISTINCT FROM (new.routine, new.made_name);
  END IF;
  PERFORM tidemark_data.end_index_builds(holder) FROM unnest(ARRAY(
    SELECT indrelid FROM tidemark_data.outdated_indexes(old.kind, names) WHERE NOT indisvalid
    UNION
    SELECT relation::oid FROM tidemark_data.begun_index JOIN tidemark_data.real_table USING (relation)
    WHERE tidemark_data.may_compute_otherwise(definition, old.kind, names))) holder;
  PERFORM tidemark_data.unbuild_index(index)
  FROM unnest(ARRAY(SELECT indexrelid FROM tidemark_data.outdated_indexes(old.kind, names) WHERE indisvalid)) index;
  RETURN NULL;
END $$;
CREATE TRIGGER code_followed AFTER UPDATE OF due_at ON tidemark_data.followed FOR EACH ROW
  WHEN (new.due_at IS DISTINCT FROM 0 AND new.kind IN ('ROUTINE', 'OPERATOR', 'CAST', 'TYPE', 'SETTINGS'))
  EXECUTE FUNCTION tidemark_data.follow_code();
CREATE TRIGGER code_dropped AFTER DELETE ON tidemark_data.followed FOR EACH ROW WHEN (old.code IS NOT NULL)
  EXECUTE FUNCTION tidemark_data.follow_code();

-- A dictionary has been made like the source's. Until now all searches were refused.
CREATE FUNCTION tidemark_data.follow_text_search() RETURNS trigger LANGUAGE plpgsql SET enable_seqscan = on AS $$
DECLARE
  searching CONSTANT text := 'to_ts(vector|query)|ts_(headline|lexize|match)|@@';
  indexes oid[] := ARRAY(
    SELECT indexrelid
    FROM (
      SELECT indexrelid, tidemark_data.printed_index(indexrelid) AS definition
      FROM pg_index JOIN tidemark_data.real_table ON relation = indrelid JOIN pg_class c ON c.oid = indexrelid
      WHERE relkind = 'i' AND num_nonnulls(indexprs, indpred) > 0 AND indexrelid IS DISTINCT FROM tidemark_data.key_of(indrelid) OFFSET 0) computed
    WHERE definition ~ searching OR EXISTS (SELECT FROM tidemark_data.reached_code(definition) WHERE body ~* searching));
BEGIN
  PERFORM tidemark_data.end_index_builds(indrelid) FROM pg_index WHERE indexrelid = ANY (indexes) AND NOT indisvalid;
  PERFORM tidemark_data.unbuild_index(index)
  FROM unnest(ARRAY(SELECT indexrelid FROM pg_index WHERE indexrelid = ANY (indexes) AND indisvalid)) index;
  RETURN NULL;
END $$;
CREATE TRIGGER made_alike AFTER DELETE ON tidemark.unlike_text_search FOR EACH ROW EXECUTE FUNCTION tidemark_data.follow_text_search();
