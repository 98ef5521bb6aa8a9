-- PostgreSQL ignores ONLY on a view, so a parent would show its children's rows. No trace of the word reaches the view's
-- query, which leaves text: the client's statement, that of a running function, one that EXECUTE names, and the body of
-- each SQL function that any of these calls. A user's view keeps the word in its rule, and is locked while it is in use.
-- Not truly IMMUTABLE: the planner calls it, so it sees DECLARE and not FETCH.
CREATE FUNCTION tidemark_data.not_only(schema name, parent name) RETURNS boolean
  LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE SET jit = off SET enable_seqscan = off AS $$
DECLARE
  callers text;
  identifier text := '(?:(?:"[^"]*")+|[^[:space:]".,;()*+/<>=|:-]+)';
  strings_and_comments text := $re$'[^']*'|--[^\n]*|/\*(?:[^*]|\*+[^*/])*\*+/$re$;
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
          SELECT oid, prosrc FROM pg_proc
          WHERE proname = ANY (ARRAY(
              SELECT DISTINCT coalesce(called[1], lower(called[2]))::name
              FROM regexp_matches(statement, '(?:"([^"]+)"|(\w+))\s*[(]', 'g') called))
            AND oid >= 16384 AND prolang = 14 OFFSET 0) in_sql)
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
GRANT EXECUTE ON FUNCTION tidemark_data.not_only TO PUBLIC;
