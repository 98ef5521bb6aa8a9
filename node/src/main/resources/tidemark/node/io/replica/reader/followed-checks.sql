-- What has to hold before one of the source's definitions is made or adopted here.

-- Parsing a definition runs no code but what reads its literals, and that can be a domain's check. So the type of each
-- literal has to be one that no other role can alter or replace, with no check in it but those of hooks.sql.
CREATE FUNCTION tidemark_data.require_harmless_literals(wanted jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  suspect regtype;
BEGIN
  IF wanted -> 'literal_types' = '[]' THEN
    RETURN;
  END IF;
  WITH RECURSIVE part(id) AS (
    SELECT name::regtype::oid FROM jsonb_array_elements_text(wanted -> 'literal_types') name
    UNION
    SELECT inner_type FROM part JOIN pg_type y ON y.oid = id,
      LATERAL (
        VALUES (typelem), (typbasetype)
        UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid
        UNION ALL SELECT rngsubtype FROM pg_range WHERE id IN (rngtypid, rngmultitypid)) parts(inner_type)
    WHERE inner_type >= 16384)
  SELECT id INTO suspect FROM part JOIN pg_type y ON y.oid = id JOIN pg_namespace n ON n.oid = typnamespace
  WHERE id >= 16384 AND (
    NOT pg_has_role(typowner, current_user, 'USAGE')
    -- With real tables, the extension keeps a schema's owner from replacing what is in it.
    OR to_regclass('tidemark_data.guarded_table') IS NULL AND NOT pg_has_role(
      CASE nspowner WHEN 'pg_database_owner'::regrole THEN (SELECT datdba FROM pg_database WHERE datname = current_database())
        ELSE nspowner END, current_user, 'USAGE')
    OR EXISTS (
      SELECT FROM pg_constraint c WHERE contypid = id AND conname <> '_tm_guard' AND NOT EXISTS (
        SELECT FROM pg_depend JOIN tidemark_data.followed ON routine = refobjid WHERE (classid, objid) = (c.tableoid, c.oid) AND kind = 'CHECK')));
  IF FOUND THEN
    RAISE 'its constant of type % could run another role''s code with Tidemark''s rights', suspect;
  END IF;
END $$;

-- A name in a definition must lead to what it means on the source, and not to an object of the replica's own, or to
-- another overload than one that is missing.
CREATE FUNCTION tidemark_data.require_sources_objects(kind text, id oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  stranger text;
BEGIN
  SELECT pg_describe_object(refclassid, refobjid, 0) INTO stranger
  FROM tidemark_data.used_by(kind, id) used
  WHERE refobjid >= 16384 AND refobjid <> id
    AND (SELECT true FROM pg_depend d WHERE classid = used.refclassid AND objid = used.refobjid AND deptype IN ('e', 'i')
           AND (deptype = 'e' OR classid = 'pg_proc'::regclass) LIMIT 1) IS NULL
    AND ((pg_identify_object(refclassid, refobjid, 0)).schema IN ('pg_catalog', 'tidemark', 'tidemark_data')) IS NOT TRUE
    AND CASE refclassid
      WHEN 'pg_class'::regclass THEN
        (SELECT true FROM tidemark_data.followed WHERE relation = refobjid
         UNION ALL SELECT true FROM tidemark_data.owners_view WHERE view = refobjid
         UNION ALL SELECT true FROM pg_class WHERE oid = refobjid AND relkind = 'c' LIMIT 1)
      WHEN 'pg_proc'::regclass THEN (
        SELECT require_sources_objects.kind = 'ROUTINE' OR NOT EXISTS (
          SELECT FROM tidemark_data.followed overload
          WHERE overload.kind = 'ROUTINE' AND overload.wanted ->> 'name' = f.wanted ->> 'name' AND overload.routine IS NULL)
        FROM tidemark_data.followed f WHERE routine = refobjid LIMIT 1)
      WHEN 'pg_type'::regclass THEN (
        SELECT pg_has_role(y.typowner, current_user, 'USAGE')
            AND NOT EXISTS (SELECT FROM tidemark_data.stubs WHERE relation = coalesce(e.typrelid, y.typrelid))
          OR (SELECT true FROM tidemark_data.followed WHERE relation = coalesce(e.typrelid, y.typrelid) LIMIT 1)
        FROM pg_type y LEFT JOIN pg_type e ON e.oid = y.typelem WHERE y.oid = refobjid)
      WHEN 'pg_operator'::regclass THEN (
        SELECT true FROM pg_operator o JOIN tidemark_data.followed f ON routine = oprcode::oid WHERE o.oid = refobjid AND f.kind = 'OPERATOR')
      WHEN 'pg_constraint'::regclass THEN true -- A primary key, whose table is looked at too.
      ELSE refclassid IN ('pg_namespace'::regclass, 'pg_language'::regclass, 'pg_collation'::regclass) END IS NOT TRUE;
  IF FOUND THEN
    RAISE 'it would use %, which may not be what that name means on the source', stranger;
  END IF;
END $$;

-- All that calls a function, also through other functions and operators.
CREATE FUNCTION tidemark_data.callers_of(routine oid) RETURNS TABLE (catalog oid, id oid) LANGUAGE plpgsql ROWS 5 AS $$
#variable_conflict use_column
BEGIN
  RETURN QUERY WITH RECURSIVE caller(catalog, id) AS (
    SELECT 'pg_proc'::regclass::oid, routine
    UNION
    SELECT next.* FROM caller,
      LATERAL (SELECT classid, objid FROM pg_depend WHERE refclassid = catalog AND refobjid = id OFFSET 0) next
    WHERE catalog IN ('pg_proc'::regclass, 'pg_operator'::regclass))
  TABLE caller;
END $$;

-- Whether an index, a check or an event trigger may call the function, as whoever writes a table or runs DDL.
CREATE FUNCTION tidemark_data.may_run_as_tidemark(routine oid) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM tidemark_data.callers_of(routine)
    WHERE catalog = ANY ('{pg_class, pg_constraint, pg_statistic_ext, pg_event_trigger}'::regclass[]));
END $$;

-- Whether one of those is an event trigger, or belongs to Tidemark's storage.
CREATE FUNCTION tidemark_data.does_tidemark_call(routine oid) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM tidemark_data.callers_of(routine)
    WHERE catalog = 'pg_event_trigger'::regclass OR catalog = ANY ('{pg_class, pg_constraint, pg_statistic_ext}'::regclass[])
      AND (pg_identify_object(catalog, id, 0)).schema ~ '^tidemark_(data$|retired_)');
END $$;

-- A view's statement under another name, for a trial that is rolled back.
CREATE FUNCTION tidemark_data.compared_view(statement text, wanted jsonb) RETURNS text LANGUAGE sql IMMUTABLE
RETURN 'CREATE VIEW tidemark_data.compared' || substr(statement, length('CREATE VIEW ' || (wanted ->> 'name')) + 1);

-- Whether an object that was made by hand is the source's. Its grants stay, so its owner must be entitled to give them.
CREATE FUNCTION tidemark_data.is_copy_of(wanted jsonb, holder oid) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
  same bool;
  printed text := coalesce(nullif(wanted ->> 'printed', ''), wanted ->> 'sql');
BEGIN
  IF wanted ->> 'kind' = 'ROUTINE' THEN
    RETURN (
      SELECT CASE WHEN prokind <> 'a' THEN starts_with(printed, pg_get_functiondef(oid)) END
        AND (pg_has_role(proowner, current_user, 'USAGE') OR pg_get_userbyid(proowner) = wanted ->> 'owner')
      FROM pg_proc WHERE oid = holder) IS TRUE;
  ELSIF NOT EXISTS (
      SELECT FROM pg_class WHERE oid = holder AND relkind = 'v'
        AND (pg_has_role(relowner, current_user, 'USAGE') OR pg_get_userbyid(relowner) = wanted ->> 'owner')) THEN
    RETURN false;
  END IF;
  EXECUTE tidemark_data.compared_view(printed, wanted);
  same := pg_get_viewdef(to_regclass('tidemark_data.compared')) = pg_get_viewdef(holder);
  RAISE SQLSTATE 'TM000';
EXCEPTION WHEN SQLSTATE 'TM000' THEN
  RETURN same;
END $$;
