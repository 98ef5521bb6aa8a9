-- PostgreSQL ignores ONLY on a view, so a parent would show its children's rows. No trace of the word reaches the view's
-- query, which leaves text: the client's statement, that of a running function, one that EXECUTE names, and the body of
-- each SQL function that any of these calls. A user's view is locked while it is in use. Its rule keeps the word, also if
-- it reads a former view of the parent, and it depends on the functions that it calls.
-- A function counts only if the reader's search path leads to it, or it is running with a path of its own. Otherwise any
-- role could have every count() refused, by a function of that name.
CREATE FUNCTION tidemark_data.refuse_only(schema name, parent name, path text) RETURNS boolean
  LANGUAGE plpgsql STABLE PARALLEL SAFE SET jit = off SET enable_seqscan = off AS $$
DECLARE
  callers text;
  identifier text := '(?:(?:"[^"]*")+|[^[:space:]".,;()*+/<>=|:-]+)';
  strings_and_comments text := $re$'[^']*'|--[^\n]*|/\*(?:[^*]|\*+[^*/])*\*+/$re$;
  searched name[] := ARRAY(
    SELECT replace(coalesce(entry[1], lower(entry[2])), '$user', current_user)::name
    FROM regexp_matches(path COLLATE "C", '"([^"]+)"|([^[:space:],"]+)', 'g') entry);
  -- The parent's view, and its former ones.
  views oid[] := ARRAY(
    SELECT each_view FROM pg_class own JOIN pg_namespace n ON n.oid = relnamespace,
      LATERAL (
        SELECT own.oid
        UNION
        SELECT ev_class FROM pg_depend JOIN pg_rewrite r ON r.oid = objid JOIN pg_class v ON v.oid = ev_class
        WHERE (classid, refclassid, refobjid) = ('pg_rewrite'::regclass, 'pg_class'::regclass, own.oid)
          AND v.relnamespace = to_regnamespace('tidemark_retired_views')) own_and_former(each_view)
    WHERE (nspname, relname) = (schema, parent));
  called_by_views text[];
BEGIN
  GET DIAGNOSTICS callers = PG_CONTEXT;
  -- A look at pg_locks holds up the whole server for a moment, so it is taken only if some function may be to blame.
  IF EXISTS (SELECT FROM pg_proc WHERE oid >= 16384 AND prolang = 14 AND strpos(lower(prosrc COLLATE "C"), 'only') > 0)
    OR EXISTS (
      SELECT FROM pg_depend JOIN pg_proc p ON p.oid = objid
      WHERE (classid, refclassid) = ('pg_proc'::regclass, 'pg_class'::regclass) AND refobjid = ANY (views)
        AND strpos(prosqlbody::text COLLATE "C", ':inh false') > 0) THEN
    called_by_views := ARRAY(
      SELECT DISTINCT coalesce(pg_get_function_sqlbody(p.oid), prosrc)
      FROM pg_locks JOIN pg_rewrite r ON ev_class = relation
      JOIN pg_depend d ON (d.classid, d.objid, refclassid) = ('pg_rewrite'::regclass, r.oid, 'pg_proc'::regclass)
      JOIN pg_proc p ON p.oid = refobjid
      WHERE pid = pg_backend_pid() AND p.oid >= 16384 AND prolang = 14);
  END IF;
  IF EXISTS (
    WITH RECURSIVE texts(statement) AS (
      SELECT regexp_replace(given, strings_and_comments, ' ', 'g')
      FROM (
        VALUES (current_query() COLLATE "C"), (regexp_replace(callers COLLATE "C", '"$', '', 'gn'))
        UNION ALL
        -- One that is running may have been called through an operator, a cast or an aggregate.
        SELECT running[1] || '(' FROM regexp_matches(callers COLLATE "C", '^SQL[^"]*("[^"]+")', 'gn') running
        UNION ALL
        SELECT unnest(called_by_views) COLLATE "C"
        UNION ALL
        SELECT statement FROM pg_prepared_statements
        WHERE strpos(lower(current_query() COLLATE "C"), 'execute') > 0 AND from_sql
          AND name = ANY (regexp_split_to_array(lower(current_query() COLLATE "C"), '[[:space:]";(]+'))) sent(given)
      UNION
      SELECT regexp_replace(coalesce(pg_get_function_sqlbody(oid), prosrc) COLLATE "C", strings_and_comments, ' ', 'g')
      FROM texts,
        LATERAL (
          SELECT DISTINCT coalesce(part[1], lower(part[2]))::name, coalesce(part[3], lower(part[4]))::name
          FROM regexp_matches(statement, '(?:(?:"([^"]+)"|(\w+))\s*[.]\s*)?(?:"([^"]+)"|(\w+))\s*[(]', 'g') part
        ) called(qualifier, function),
        LATERAL (
          SELECT oid, prosrc FROM pg_proc,
            LATERAL (
              SELECT CASE oid WHEN pg_my_temp_schema() THEN 'pg_temp' ELSE nspname END FROM pg_namespace
              WHERE oid = pronamespace AND NOT pg_is_other_temp_schema(oid) OFFSET 0) own(place)
          WHERE proname = function AND oid >= 16384 AND prolang = 14
            AND coalesce(
              place = qualifier,
              place = ANY (searched) OR proconfig IS NOT NULL AND strpos(callers COLLATE "C", format('"%s"', proname)) > 0)
          OFFSET 0) in_sql)
    SELECT FROM texts,
      regexp_matches(
        statement, format('(?:\m(?:from|join|table|using)|[,(])\s*\monly\M[\s(]*(?:(%1$s)\s*\.\s*)*(%1$s)', identifier),
        'gi') named
    WHERE strpos(lower(statement), 'only') > 0
      AND ((named[2] = format('"%s"', replace(parent, '"', '""')) OR lower(named[2]) = parent)
          AND (named[1] = format('"%s"', replace(schema, '"', '""')) OR lower(named[1]) = schema) IS NOT FALSE
        OR btrim(named[1], '"') = 'tidemark_retired_views'
          AND btrim(named[2], '"') IN (SELECT relname::text FROM pg_class WHERE oid = ANY (views))))
    OR EXISTS (
      SELECT FROM unnest(views) own(oid),
        LATERAL (
          SELECT ev_class FROM pg_depend JOIN pg_rewrite r ON r.oid = objid
          WHERE (classid, refclassid, refobjid) = ('pg_rewrite'::regclass, 'pg_class'::regclass, own.oid)
            AND ev_class <> own.oid AND ev_action::text COLLATE "C" ~ format(':relid %s ([^{}]* )?:inh false', own.oid)
          OFFSET 0) users,
        LATERAL (SELECT FROM pg_locks WHERE relation = ev_class AND pid = pg_backend_pid() OFFSET 0) in_use) THEN
    RAISE 'the replica cannot read ONLY %.%', quote_ident(schema), quote_ident(parent) USING ERRCODE = '0A000',
      DETAIL = 'The table is a view here, for which PostgreSQL would return the rows of its children too.',
      HINT = 'Leave out ONLY, and take the children''s rows away with EXCEPT ALL or a condition.';
  END IF;
  RETURN true;
END $$;

-- Not truly IMMUTABLE: the planner calls it, so it sees DECLARE and not FETCH. It runs with the reader's search path.
CREATE FUNCTION tidemark_data.not_only(schema name, parent name) RETURNS boolean LANGUAGE sql IMMUTABLE PARALLEL SAFE
  RETURN tidemark_data.refuse_only(schema, parent, current_setting('search_path'));
GRANT EXECUTE ON FUNCTION tidemark_data.refuse_only, tidemark_data.not_only TO PUBLIC;
