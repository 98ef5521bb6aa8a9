-- Fails unless this server computes a generated column as the source does. It parses the expression in a
-- temporary table, and judges the parse tree. A function of text counts as depending on the locale unless it is listed.
DECLARE
  source_locale text := {source_locale};
  own_locale text := ({own_locale});
  tree text;
  own_path text := current_setting('search_path');
  trial record;
  trials text[];
  unproven text;
  failure text;
  uses_locale bool;
  uses_encoding bool;
BEGIN
  BEGIN
    EXECUTE {create};
    SELECT adbin INTO STRICT tree FROM pg_attrdef WHERE adrelid = 'pg_temp.trial'::regclass;
    DROP TABLE pg_temp.trial;
  EXCEPTION WHEN undefined_table THEN
    NULL; -- Only a constant of regclass can name a table.
  END;

  -- The constants are those of regclass and similar types, except regconfig and regdictionary.
  IF tree IS NULL OR tree ~ ':varattno -6 |:consttype (24|220[2-6]|4089|4096|4191) ' THEN
    RAISE 'generated column % is computed from tableoid or another OID, which differs on the replica', {name}
      USING ERRCODE = '0A000', HINT = 'Make it an ordinary column, or exclude the table.';
  END IF;

  IF {is_kept_as_text}
    OR EXISTS (
      SELECT FROM regexp_matches(tree, ':varattno (\d+)', 'g') input WHERE input[1]::int = ANY ({text_columns}))
    OR EXISTS (
      SELECT FROM regexp_matches(tree, ':[a-z]*type (\d+)', 'g') type
      WHERE type[1]::oid::regtype::text IN (SELECT name FROM ({stand_ins}) s)) THEN
    RAISE 'generated column % is computed from a value that the replica keeps as text', {name} USING ERRCODE = '0A000',
      HINT = 'Make it an ordinary column, or exclude the table.';
  END IF;

  IF ({own_functions}) <> {source_functions} THEN
    RAISE 'generated column % calls a function that is defined differently on the replica', {name}
      USING ERRCODE = '0A000',
        DETAIL = format('The source has %s.', {source_functions}),
        HINT = 'Define the function on the replica as on the source.';
  END IF;

  -- Each function is parsed again, with the cast to its result type. PostgreSQL keeps no tree of that cast, or of a
  -- string.
  FOR trial IN
  SELECT p.oid::regprocedure AS function,
    format('pg_temp.%I(%s)', proname, pg_get_function_identity_arguments(p.oid)) AS name, prorettype::regtype AS type,
    CASE WHEN prosqlbody IS NULL THEN substr(proconfig[1], length('search_path=') + 1) END AS path,
    coalesce(
      substring(pg_get_function_sqlbody(p.oid) FROM '^BEGIN ATOMIC\s*(?:SELECT|RETURN) (.*);\s*END$'),
      substring(pg_get_function_sqlbody(p.oid) FROM '^RETURN (.*)'), ({string_expression})) AS expression
  FROM pg_proc p JOIN pg_language l ON l.oid = prolang
  WHERE p.oid = ANY (ARRAY(SELECT matched[1]::oid FROM regexp_matches(tree, 'funcid (\d+)', 'g') matched))
    AND p.oid >= 16384
    AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'e')
  LOOP
    BEGIN
      EXECUTE format(
        'SELECT pg_catalog.set_config(''search_path'', %L, true); '
        'CREATE FUNCTION %s RETURNS %s RETURN CAST((SELECT %s) AS %3$s);'
        'SELECT pg_catalog.set_config(''search_path'', %5$L, true)',
        coalesce(trial.path, own_path), trial.name, trial.type, coalesce(trial.expression, ','), own_path);
      trials := trials || trial.name;
    EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name OR feature_not_supported
      OR data_exception THEN
      unproven := trial.function;
      failure := SQLERRM;
    END;
  END LOOP;
  IF trials IS NOT NULL THEN
    unproven := coalesce(unproven, substring(({own_functions}) FROM '^[?]([^;]*)'));
  END IF;
  IF unproven IS NOT NULL THEN
    RAISE 'generated column % uses %, which is not proven to give the same result on the replica', {name},
        unproven || coalesce(' (' || failure || ')', '')
      USING ERRCODE = '0A000',
        HINT = 'Let the function be one expression that names the schema of each extension''s function and depends on '
            'no setting,'
          ' or make it an ordinary column that a trigger fills.';
  ELSIF trials IS NOT NULL THEN
    tree := tree || (SELECT string_agg(prosqlbody::text, '') FROM pg_proc WHERE pronamespace = pg_my_temp_schema());
    EXECUTE 'DROP FUNCTION ' || array_to_string(trials, ', ');
  END IF;

  SELECT bool_or(
      100 = ANY (collations) AND proname !~ '^(md5|octet_length|bit_length|ascii|hashtext.*|convert.*)$'
        OR collations <> '{0}' AND function >= 16384
        OR proname ~ 'ts(vector|query)|^ts_|^jsonb_(lt|le|gt|ge|cmp|path.*)$|^record_'),
    bool_or(collations <> '{0}' OR proname = 'chr')
  INTO uses_locale, uses_encoding
  FROM string_to_table(tree, '{') node,
    LATERAL (
      SELECT substring(node FROM 'funcid (\d+)')::oid AS function,
        string_to_array(substring(node FROM ':inputcollids? (?:\(o )?([0-9 ]*[0-9])'), ' ')::oid[] AS collations) call,
    LATERAL (
      SELECT coalesce(
        (SELECT p.proname FROM pg_proc p WHERE p.oid = function AND function < 16384), '') AS proname) named
  WHERE proname !~ (
    '^(textcat|(text|bpchar)(eq|ne|like|nlike)|(char_|character_)?length|substr(ing)?|left|right|[blr]trim|[lr]pad'
    '|replace|translate|repeat|reverse|overlay|split_part|strpos|position|starts_with|text|varchar|bpchar|encode|decode'
    '|array_(length|append|prepend|cat)|cardinality|string_to_array|extract|date_part|date_trunc|timezone'
    '|jsonb?_(object_field|extract_path|exists).*)$');

  -- A cast to bytea gives the text's bytes.
  IF uses_locale AND own_locale <> source_locale
    OR (uses_encoding OR tree ~ ':resulttype 17 ')
      AND split_part(own_locale, ' ', 2) <> split_part(source_locale, ' ', 2) THEN
    RAISE 'generated column % depends on the locale or encoding, and the replica''s differs from the source''s', {name}
      USING ERRCODE = '0A000', DETAIL = format('The source has %s, and the replica %s.', source_locale, own_locale),
      HINT = format('Name a collation in its expression, exclude the table, or give the replica a new database: '
                    'CREATE DATABASE replica TEMPLATE template0 %s;', source_locale);
  END IF;
END
