-- PostgreSQL ignores ONLY on a view, so a parent would show its children's rows. No trace of the word reaches the view's
-- query, which leaves text: the client's statement, that of a running function, one that EXECUTE names, and the body of
-- each SQL function that any of these calls. A user's view keeps the word in its rule, and is locked while it is in use.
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
BEGIN
  GET DIAGNOSTICS callers = PG_CONTEXT;
  IF EXISTS (
    WITH RECURSIVE texts(statement) AS (
      SELECT regexp_replace(given, strings_and_comments, ' ', 'g')
      FROM (
        VALUES (current_query() COLLATE "C"), (regexp_replace(callers COLLATE "C", '"$', '', 'gn'))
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
      AND (named[2] = format('"%s"', replace(parent, '"', '""')) OR lower(named[2]) = parent)
      AND (named[1] = format('"%s"', replace(schema, '"', '""')) OR lower(named[1]) = schema) IS NOT FALSE)
    OR EXISTS (
      SELECT FROM pg_class own JOIN pg_namespace n ON n.oid = relnamespace,
        LATERAL (
          SELECT ev_class FROM pg_depend JOIN pg_rewrite r ON r.oid = objid
          WHERE (classid, refclassid, refobjid) = ('pg_rewrite'::regclass, 'pg_class'::regclass, own.oid)
            AND ev_class <> own.oid AND ev_action::text COLLATE "C" ~ format(':relid %s ([^{}]* )?:inh false', own.oid)
          OFFSET 0) users,
        LATERAL (SELECT FROM pg_locks WHERE relation = ev_class AND pid = pg_backend_pid() OFFSET 0) in_use
      WHERE (nspname, relname) = (schema, parent)) THEN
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
