-- PostgreSQL inlines an SQL function that is one expression, which then reads under the statement's snapshot. Called as a
-- VOLATILE function, it would take a new one. So the guard of such a function has to be part of that expression.

-- Unlike a CASE, this lets a STRICT function be inlined. These two stay beyond a promotion, as require_definition() does.
CREATE FUNCTION tidemark.after_guard(guard bool, result anyelement) RETURNS anyelement LANGUAGE plpgsql STABLE STRICT PARALLEL SAFE AS $$
BEGIN
  RETURN result;
END $$;

-- PostgreSQL gives a row constructor the function's type only if nothing is around it. An assignment converts the fields
-- in the same way, where a cast would cut a long value short.
CREATE FUNCTION tidemark.row_after_guard(guard bool, fields record, of_its_type anyarray, OUT result anyelement)
  LANGUAGE plpgsql STABLE STRICT PARALLEL SAFE AS $$
BEGIN
  result := fields;
END $$;
GRANT EXECUTE ON FUNCTION tidemark.after_guard, tidemark.row_after_guard TO PUBLIC;

-- It runs nothing of the text: both statements are parsed before the first fails.
CREATE FUNCTION tidemark_data.is_expression(code text) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('SELECT 1 / 0; SELECT CASE WHEN true THEN %s END', code);
EXCEPTION
  WHEN division_by_zero THEN
    RETURN true;
  WHEN syntax_error_or_access_rule_violation OR feature_not_supported OR data_exception THEN
    RETURN false;
END $$;

-- SQL with a blank for each comment, and the same with one for each string too.
CREATE FUNCTION tidemark_data.without_comments(given text, OUT body text, OUT code text) LANGUAGE plpgsql STRICT AS $$
DECLARE
  rest text COLLATE "C" := given;
  token text COLLATE "C" := '';
  depth int := 0;
BEGIN
  body := '';
  code := '';
  WHILE rest <> '' LOOP
    token := substring(rest FROM CASE
      WHEN depth > 0 THEN '^(?:/[*]|[*]/|[^/*]+|.)'
      WHEN token ~* '\me$' AND rest ^@ '''' THEN $re$^'(?:[^'\\]|\\.)*'?$re$
      WHEN token ~ '\w$' AND rest ^@ '$' THEN '^[$\w]+'
      ELSE $re$^(?:/[*]|--[^\n\r]*|'[^']*'|"[^"]*"|[$](?!\d)[^\s$]*[$]|[^-/'"$]+|.)$re$ END);
    IF depth > 0 OR token = '/*' OR token ^@ '--' THEN
      depth := depth + CASE token WHEN '/*' THEN 1 WHEN '*/' THEN -1 ELSE 0 END;
      body := body || ' ';
      code := code || ' ';
    ELSIF token ^@ '''' OR token ~ '^[$].*[$]$' AND code !~ '\w$' THEN
      token := CASE WHEN token ^@ '$' THEN token || split_part(rest, token, 2) || token ELSE token END;
      body := body || token;
      code := code || ' ';
    ELSE
      body := body || token;
      code := code || token;
    END IF;
    rest := substr(rest, length(token) + 1);
  END LOOP;
END $$;

-- The expression that a VOLATILE SQL function consists of, without its alias and comments. Null if it is not inlined.
CREATE FUNCTION tidemark_data.inlined_expression(id oid) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  body text COLLATE "C";
  code text COLLATE "C";
BEGIN
  SELECT plain.* INTO body, code
  FROM tidemark_data.without_comments((
    SELECT coalesce(regexp_replace(pg_get_function_sqlbody(id), '^BEGIN ATOMIC(.*)END$', '\1'), prosrc) FROM pg_proc p, pg_language l
    WHERE (p.oid, l.oid, lanname, prokind, provolatile) = (id, prolang, 'sql', 'f', 'v') AND NOT prosecdef AND NOT proretset
      AND proconfig IS NULL AND prorettype NOT IN ('record'::regtype, 'void'::regtype))) plain;
  body := regexp_replace(substring(body FROM '(?i)^\s*(?:select|return)\M(.*)'), '[\s;]+$', '');
  IF code ~ '[.]\s*[*]' OR EXISTS (
      SELECT FROM regexp_matches(code, '(\w+)"?\s*[(]', 'g') called JOIN pg_proc ON proname = ANY (ARRAY[called[1], lower(called[1])]::name[])
      WHERE proretset) THEN
    RETURN NULL;
  END IF;
  -- The last word is left out only if the text is no expression with it.
  RETURN (
    SELECT candidate FROM unnest(ARRAY[body, regexp_replace(body, '(?i)(\mas\s*)?(\m\w+|("[^"]*")+)$', '')]) candidate
    WHERE body IS NOT NULL AND tidemark_data.is_expression(candidate) LIMIT 1);
END $$;

-- Whether an expression, without its comments and literals, may call more than those of PostgreSQL's functions that read
-- no table.
CREATE FUNCTION tidemark_data.may_call_reader(code text) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  RETURN EXISTS (
      SELECT FROM tidemark_data.meaning
      WHERE kind = 'CAST' AND code COLLATE "C" ~* '::|\mcast\M'
        OR kind = 'OPERATOR' AND strpos(replace(code, '!=', '<>'), substring(qualified COLLATE "C" FROM '[-+*/<>=~!@#%^&|`?]+(?= *[(])')) > 0
        OR kind = 'ROUTINE' AND name = ANY (ARRAY(SELECT tidemark_data.words_of(code))::name[]))
    OR EXISTS (
      SELECT FROM regexp_matches(lower(code COLLATE "C"), '([^[:space:]!#%-/:-@[-^{-~]+)\s*[(]', 'g') called
      WHERE called[1] LIKE '%to_xml%' OR NOT EXISTS (
        SELECT FROM pg_proc WHERE proname = called[1]::name AND oid < 16384
        UNION ALL SELECT FROM pg_get_keywords() WHERE word = called[1] AND catcode <> 'U'));
END $$;

-- Whether the function needs its guard within its expression. If so, the expression with that, or null if there is no way:
-- a row's type has to be one that callers may name, and the expression must not pass for its only field.
CREATE FUNCTION tidemark_data.guarded_expression(id oid, guard text, OUT is_needed bool, OUT expression text) LANGUAGE plpgsql AS $$
DECLARE
  inlined text := tidemark_data.inlined_expression(id);
  code text COLLATE "C" := (tidemark_data.without_comments(inlined)).code;
  routine pg_proc;
  result pg_type;
BEGIN
  SELECT * INTO routine FROM pg_proc WHERE oid = id;
  SELECT * INTO result FROM pg_type WHERE oid = routine.prorettype;
  IF code IS NULL THEN
    is_needed := false;
  ELSIF result.typcategory IN ('C', 'P') AND code ~* '^[\s(]*row\s*[(]|^\s*[(].*,' THEN
    is_needed := tidemark_data.may_call_reader(code);
    SELECT format('tidemark.row_after_guard(%s, %s, %L::%s.%I[])', guard, inlined, '{}', result.typnamespace::regnamespace, result.typname)
    INTO expression FROM pg_attribute
    WHERE attrelid = result.typrelid AND attnum > 0 AND NOT attisdropped
    HAVING is_needed AND count(*) > 1
      AND (routine.prosqlbody IS NOT NULL OR has_schema_privilege('public', result.typnamespace, 'USAGE') OR EXISTS (
        -- The text needs that schema anyway.
        SELECT FROM tidemark_data.meaning
        WHERE kind = 'ROUTINE' AND name = ANY (ARRAY(SELECT tidemark_data.words_of(code))::name[]) AND name <> routine.proname
        GROUP BY name HAVING bool_and(to_regnamespace(quote_ident(schema)) = result.typnamespace)));
  ELSE
    is_needed := code ~ '[\w"]\s*[(]' OR tidemark_data.may_call_reader(code);
    expression := CASE WHEN is_needed THEN
      format(CASE WHEN routine.proisstrict THEN 'tidemark.after_guard(%s, %s)' ELSE 'CASE WHEN %s THEN %s END' END, guard, inlined) END;
  END IF;
END $$;
