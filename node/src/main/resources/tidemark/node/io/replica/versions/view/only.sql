-- PostgreSQL ignores ONLY on a view, so a parent would show its children's rows. No trace of the word reaches the view's
-- query, so this searches all that the query can have come from:
-- the client's statement, and those of the running functions;
-- each prepared statement and SQL function that any of these names, since the planner may inline the latter;
-- the rules and policies of the relations that the session has locked, and the SQL functions that those depend on.
-- A function that is only named counts if the reader's search path leads to it. Otherwise any role could have every
-- count() refused, by a function of that name.
CREATE FUNCTION tidemark_data.refuse_only(schema name, parent name, path text) RETURNS boolean
  LANGUAGE plpgsql STABLE PARALLEL SAFE SET jit = off SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  callers text COLLATE "C";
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
  a_function_has_it boolean :=
    EXISTS (SELECT FROM pg_proc WHERE oid >= 16384 AND prolang = 14 AND strpos(lower(prosrc COLLATE "C"), 'only') > 0)
    OR EXISTS (
      SELECT FROM pg_depend JOIN pg_proc p ON p.oid = objid
      WHERE (classid, refclassid) = ('pg_proc'::regclass, 'pg_class'::regclass) AND refobjid = ANY (views)
        AND strpos(prosqlbody::text COLLATE "C", ':inh false') > 0);
  words text COLLATE "C";
  is_in_a_text boolean := false;
BEGIN
  GET DIAGNOSTICS callers = PG_CONTEXT;
  words := replace(lower(concat(callers, ' ', current_query())), '_only', '');
  IF strpos(words, 'execute') > 0 THEN
    words := concat(words, (SELECT 'only' FROM pg_prepared_statements WHERE strpos(lower(statement COLLATE "C"), 'only') > 0 LIMIT 1));
  END IF;
  -- The search takes most of a millisecond, and finds nothing unless the word is somewhere.
  IF a_function_has_it OR strpos(words, 'only') > 0 THEN
    DECLARE
      gap text := $re$(?:\s|--[^\n\r]*[\n\r]|/\*(?:[^*]|\*+[^*/])*\*+/)*$re$;
      -- A comment in which another begins may end at any later end of one.
      gap_with_nesting text := $re$(?:\s|--[^\n\r]*[\n\r]|/\*(?:[^*]|\*+[^*/])*(?:\*+|/\*.*\*)/)*$re$;
      letter text := $re$(?:[\w$]|[^[:ascii:]])$re$;
      identifier text := format('(?:"((?:[^"]|"")+)"|(%s+))', letter);
      qualifier text := format('(?:(?:%s+|(?:"[^"]*")+)%2$s[.]%2$s)', letter, gap_with_nesting);
      -- Strings and comments are left out only where it is plain where they end: without escapes, dollar quotes, or
      -- comments that may be nested. To search too much refuses a query, and to search too little answers one wrongly.
      strings_and_comments text := $re$((?:"[^"]*")+)|'[^']*'|--[^\n\r]*|/\*(?:[^*]|\*+[^*/])*\*+/$re$;
      is_not_plain text := format($re$\\|[$]%s*[$]|/\*.*/\*$re$, letter);
      searched name[] := ARRAY(
        SELECT replace(coalesce(entry[1], lower(entry[2])), '$user', current_user)::name
        FROM regexp_matches(path COLLATE "C", '"([^"]+)"|([^[:space:],"]+)', 'g') entry);
      -- A name with Unicode escapes may be any, and PostgreSQL cuts a long one short.
      only_of_a_view text := format(
        $re$(?:from|join|table|using|[,(])%1$sonly\M%1$s(?:[(]%1$s)?(?:%2$s*u&"|%3$s)$re$, gap_with_nesting, qualifier,
        (SELECT string_agg(format($re$(?:%1$s?%2$s%3$s[.]%3$s)?%4$s(?!\s*[.])$re$, qualifier, part[1], gap_with_nesting, part[2]), '|')
         FROM (
             SELECT ARRAY[schema, parent]
             UNION
             SELECT ARRAY[nspname, relname] FROM pg_class v JOIN pg_namespace n ON n.oid = relnamespace
             WHERE v.oid = ANY (views)) whole(names),
           LATERAL (
             SELECT array_agg(
               format(
                 CASE WHEN octet_length(name) < 60 THEN '(?:"%1$s"(?!")|%1$s(?!%2$s))' ELSE '(?:"%1$s(?:[^"]|"")*"|%1$s%2$s*)' END,
                 regexp_replace(replace(name::text COLLATE "C", '"', '""'), '[[:punct:]]', $re$\\\&$re$, 'g'), letter)
               ORDER BY number)
             FROM unnest(names) WITH ORDINALITY each_name(name, number)) spelled(part)));
      suspects oid[] := '{}';
    BEGIN
      -- A look at pg_locks holds up the whole server for a moment, so it is taken only if some function may be to blame.
      IF a_function_has_it THEN
        suspects := ARRAY(
          SELECT refobjid
          FROM pg_locks,
            LATERAL (
              SELECT tableoid, oid FROM pg_rewrite WHERE ev_class = relation
              UNION ALL SELECT tableoid, oid FROM pg_policy WHERE polrelid = relation) part
          JOIN pg_depend ON (classid, objid, refclassid) = (part.tableoid, part.oid, 'pg_proc'::regclass)
          WHERE pid = pg_backend_pid()
          UNION
          -- The context has the name of a running SQL function, however it was called, but not its schema. Some languages
          -- quote it with guillemets. The first line with not_only() is our own.
          SELECT p.oid
          FROM regexp_split_to_table(regexp_replace(callers, 'not_only', ''), chr(10)) line,
            regexp_match(regexp_replace(line, $re$\s?[\u00ab\u00bb]\s?$re$, '"', 'g'), '"(.*)"') quoted
          JOIN pg_proc p ON proname = quoted[1]::name
          WHERE strpos(line, 'SQL') > 0 AND NOT pg_is_other_temp_schema(pronamespace));
      END IF;
      is_in_a_text := EXISTS (
        WITH RECURSIVE texts(statement) AS (
          -- The context does not show where its statements end, and so neither where their strings do.
          SELECT callers
          UNION ALL
          SELECT CASE WHEN given ~ is_not_plain THEN given ELSE regexp_replace(given, strings_and_comments, $re$\1 $re$, 'g') END
          FROM (
            SELECT current_query() COLLATE "C"
            UNION ALL
            SELECT coalesce(pg_get_function_sqlbody(oid), prosrc) COLLATE "C" FROM pg_proc
            WHERE oid = ANY (suspects) AND oid >= 16384 AND prolang = 14) sent(given)
          UNION
          SELECT CASE WHEN named ~ is_not_plain THEN named ELSE regexp_replace(named, strings_and_comments, $re$\1 $re$, 'g') END
          FROM texts,
            LATERAL (
              SELECT prepared.statement COLLATE "C"
              FROM regexp_matches(texts.statement, $re$\mexecute\M$re$ || gap || identifier, 'gi') part
              JOIN pg_prepared_statements prepared ON name = coalesce(replace(part[1], '""', '"'), lower(part[2]))::name
              UNION ALL
              SELECT body COLLATE "C"
              FROM (
                SELECT DISTINCT coalesce(replace(part[1], '""', '"'), lower(part[2]))::name,
                  coalesce(replace(part[3], '""', '"'), lower(part[4]))::name
                FROM regexp_matches(texts.statement, format('(?:%1$s%2$s[.]%2$s)?%1$s%2$s[(]', identifier, gap), 'g') part
                WHERE a_function_has_it
              ) called(named_place, function),
                LATERAL (
                  SELECT coalesce(pg_get_function_sqlbody(oid), prosrc)
                  FROM pg_proc,
                    LATERAL (
                      SELECT CASE oid WHEN pg_my_temp_schema() THEN 'pg_temp' ELSE nspname END FROM pg_namespace
                      WHERE oid = pronamespace AND NOT pg_is_other_temp_schema(oid) OFFSET 0) own(place)
                  WHERE proname = function AND oid >= 16384 AND prolang = 14
                    AND coalesce(place = named_place, place = ANY (searched))
                  OFFSET 0) in_sql(body)) found(named))
        SELECT FROM texts WHERE CASE WHEN strpos(replace(lower(statement), '_only', ''), 'only') > 0 THEN statement ~* only_of_a_view END);
    END;
  END IF;
  IF is_in_a_text
    OR EXISTS (
      SELECT FROM unnest(views) own(oid),
        LATERAL (
          SELECT holder
          FROM pg_depend,
            LATERAL (
              SELECT ev_class, concat(ev_qual, ev_action) FROM pg_rewrite WHERE (tableoid, oid) = (classid, objid)
              UNION ALL
              SELECT polrelid, concat(polqual, polwithcheck) FROM pg_policy WHERE (tableoid, oid) = (classid, objid)
            ) part(holder, tree)
          WHERE (refclassid, refobjid) = ('pg_class'::regclass, own.oid)
            AND holder <> own.oid AND tree COLLATE "C" ~ format(':relid %s ([^{}]* )?:inh false', own.oid)
          OFFSET 0) users,
        LATERAL (SELECT FROM pg_locks WHERE relation = holder AND pid = pg_backend_pid() OFFSET 0) in_use) THEN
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
