-- Fails unless this server is proven to compute a generated column as the source does. It parses the expression in a
-- temporary table, and judges the parse tree from its leaves up. What is not listed is not proven.
DECLARE
  source jsonb := {source_basis};
  own jsonb;
  tree text;
  expression text;
  node text;
  kind text;
  function oid;
  arguments oid[];
  result oid;
  collations oid[];
  subject text;
  needs text;
  differing text;
  -- No setting changes how these are printed or read: booleans, integers, numeric, text, JSON, uuid, addresses, bits,
  -- times of day and tsvector. Those of "readable" are printed by extra_float_digits or bytea_output.
  printable oid[] := ARRAY[
    16, 18, 19, 20, 21, 23, 25, 26, 114, 650, 774, 829, 869, 1042, 1043, 1083, 1266, 1560, 1562, 1700, 2950, 3220, 3614,
    3802];
  readable oid[] := printable || ARRAY[17, 600, 700, 701]::oid[];
  -- The constants UTC, utc and Etc/UTC.
  utc text := ':consttype 25 .* \[ (28 0 0 0 (85 84 67|117 116 99)|44 0 0 0 69 116 99 47 85 84 67) \]';
  -- A constant of type integer, other than the lowest.
  ordinary text := '^.CONST :consttype 23 (?!.* \[ 0 0 0 -?128 )';
  fix text := 'Make it an ordinary column that a trigger fills, or exclude the table.';
BEGIN
  BEGIN
    EXECUTE {create};
    SELECT adbin, pg_get_expr(adbin, adrelid) INTO STRICT tree, expression
    FROM pg_attrdef WHERE adrelid = 'pg_temp.trial'::regclass;
    DROP TABLE pg_temp.trial;
  EXCEPTION WHEN undefined_table THEN
    NULL; -- Only a constant of regclass can name a table.
  END;

  -- The constants are those of regclass and similar types, except regconfig and regdictionary.
  IF tree IS NULL OR tree ~ ':varattno -6 |:consttype (24|220[2-6]|4089|4096|4191) ' THEN
    RAISE 'generated column % is computed from tableoid or another OID, which differs on the replica', {name}
      USING ERRCODE = '0A000', HINT = fix;
  END IF;

  IF {is_kept_as_text}
    OR EXISTS (
      SELECT FROM regexp_matches(tree, ':varattno (\d+)', 'g') input WHERE input[1]::int = ANY ({text_columns}))
    OR EXISTS (
      SELECT FROM regexp_matches(tree, ':[a-z]*type (\d+)', 'g') type
      WHERE type[1]::oid::regtype::text IN (SELECT name FROM ({stand_ins}) s)) THEN
    RAISE 'generated column % is computed from a value that the replica keeps as text', {name} USING ERRCODE = '0A000',
      HINT = fix;
  END IF;

  -- Since PostgreSQL 17, and the tree does not show what a path says.
  IF tree ~ 'type 4072 ' AND (source -> 'release')::int >= 17
    AND (expression ~ '[.]time_tz[(]' OR tree ~ ':(var|result|refres)type 4072 ') THEN
    RAISE 'generated column % uses a JSON path that may call time_tz(), which is not proven to give the same result '
        'on the replica', {name}
      USING ERRCODE = '0A000', HINT = fix, DETAIL = 'Its result depends on the time zone of the writer''s session.';
  END IF;

  own := ({own_basis});
  tree := regexp_replace(tree, '\\.', '', 'g'); -- A name may have an escaped brace.
  -- Each innermost node is judged, and then replaced by its type, as in <25>. A RETURNING clause gives its type to the
  -- node above it, and is no argument of that.
  LOOP
    node := substring(tree FROM '[{][^{}]*[}]');
    EXIT WHEN node IS NULL;
    kind := substring(node FROM '^.(\w+)');
    function := substring(node FROM 'funcid (\d+)');
    arguments := ARRAY(SELECT matched[1]::oid FROM regexp_matches(node, '<(\d+)', 'g') matched);
    collations := string_to_array(substring(node FROM ':inputcollids? (?:\(o )?([0-9 ]*[0-9])'), ' ');
    result := coalesce(
      substring(
        node FROM ':(?:(?:var|const|(?:func|op)?result|case|coalesce|minmax|refres)type|typeId|(?:array|row)_typeid) (\d+)')::oid,
      substring(node FROM '(?::typid|<RETURNING) (\d+)')::oid,
      CASE WHEN kind ~ '^(COLLATE|NAMEDARG)' THEN arguments[1] ELSE 16 END);
    WHILE (SELECT typtype = 'd' FROM pg_type WHERE oid = result) LOOP
      result := (SELECT typbasetype FROM pg_type WHERE oid = result);
    END LOOP;
    tree := replace(
      tree, node,
      concat(
        '<', CASE WHEN kind = 'JSONRETURNING' THEN 'RETURNING ' END, result, CASE WHEN node ~ utc THEN ' UTC' END,
        CASE WHEN node ~ ordinary THEN ' ORDINARY' END, '>'));
    -- These only pass values on.
    CONTINUE WHEN kind ~ ('^(VAR|CONST|NULLTEST|BOOLEANTEST|COERCETODOMAIN|FIELDSELECT|JSON(FORMAT|RETURNING|BEHAVIOR)'
      '|(BOOL|COLLATE|CASE|CASETEST|ARRAY|ARRAYCOERCE|ROW|COALESCE|NAMEDARG)(EXPR)?|(CASE)?WHEN)$');

    needs := NULL;
    IF function IS NOT NULL THEN
      SELECT format('%s(%s)', proname, oidvectortypes(proargtypes)) INTO subject FROM pg_proc WHERE oid = function;
      SELECT listed.needs INTO needs FROM ({proven_functions}) listed(place, needs, pattern), pg_proc
      WHERE oid = function AND oid < 10000 AND (provolatile = 'i' OR proname ~ '^(textanycat|anytextcat)$')
        AND (proname !~ '^(textanycat|anytextcat)$' OR arguments <@ printable)
        AND (subject ~ ('^(' || pattern || ')$') OR node ~ ' UTC>' AND subject || ' in UTC' ~ ('^(' || pattern || ')$'))
      ORDER BY place LIMIT 1;
      needs := needs || CASE WHEN subject ~ 'anynonarray' AND arguments && '{3614,3802}' THEN ', encoding' ELSE '' END;
    ELSIF kind IN ('COERCEVIAIO', 'RELABELTYPE') THEN
      subject := format('the cast from %s to %s', arguments[1]::regtype, result::regtype);
      needs := CASE
        WHEN kind = 'RELABELTYPE' THEN ''
        WHEN arguments <@ printable AND result = ANY (readable)
          THEN CASE WHEN result = 17 OR arguments && '{3614,3802}' THEN 'encoding' ELSE '' END END;
    ELSIF kind ~ '^MINMAX' THEN
      subject := 'GREATEST or LEAST';
      needs := CASE
        WHEN result = 3802 OR (SELECT typelem = 3802 FROM pg_type WHERE oid = result) THEN 'encoding, default locale'
        WHEN collations <> '{0}' THEN 'encoding, locale' ELSE '' END;
    ELSIF kind = 'SUBSCRIPTINGREF' THEN
      subject := 'a subscript';
      needs := '';
    ELSE
      subject := CASE WHEN kind ^@ 'JSON' THEN 'an SQL/JSON function' ELSE 'an expression of kind ' || kind END;
      -- It reads its result from text, so a date would follow the writer's DateStyle.
      needs := CASE
        WHEN kind ^@ 'JSON' AND arguments <@ (printable || '{705,4072}')
          AND (SELECT oid = ANY (readable) OR typcategory = 'A' AND typelem = ANY (readable) FROM pg_type
               WHERE oid = result)
          THEN 'release, encoding, default locale' END;
    END IF;

    -- The stored form of xml is not what it prints, and regconfig is an OID. An extension's type or a row brings
    -- functions of its own, which the tree does not show. A binary-compatible cast calls none.
    IF arguments && '{142,3769}' OR 3734 = ANY (arguments) AND needs <> 'text search'
      OR kind <> 'RELABELTYPE' AND EXISTS (
        SELECT FROM pg_type given JOIN pg_type element ON element.oid IN (given.oid, given.typelem)
        WHERE given.oid = ANY (arguments) AND (element.oid = given.typelem OR given.typelem = 0)
          AND (element.oid >= 16384 AND element.typtype <> 'e' OR element.typtype = 'c' OR element.oid = 2249)) THEN
      needs := NULL;
    END IF;
    IF needs IS NULL THEN
      RAISE 'generated column % uses %, which is not proven to give the same result on the replica', {name}, subject
        USING ERRCODE = '0A000', HINT = fix,
          DETAIL = 'Its result may depend on a setting of the writer''s session, or on the source''s system.';
    END IF;

    IF EXISTS (SELECT FROM pg_collation WHERE oid = ANY (collations) AND NOT collisdeterministic) THEN
      needs := needs || ', release, encoding, locale';
    END IF;
    IF needs ~ 'default locale|text search' THEN
      collations := collations || 100::oid;
    END IF;
    IF needs ~ 'release' AND own -> 'release' <> source -> 'release' THEN
      RAISE 'generated column % uses %, which is not proven to give the same result on PostgreSQL % as on %', {name},
          subject, own -> 'release', source -> 'release'
        USING ERRCODE = '0A000', HINT = 'Give the replica the source''s release. Or: ' || fix;
    END IF;
    IF subject = 'right(text, integer)' AND node !~ ' ORDINARY>[^<]*$' AND own -> 'right' <> source -> 'right' THEN
      RAISE 'generated column % uses right(), which the replica computes differently for the length -2147483648', {name}
        USING ERRCODE = '0A000', HINT = 'Give both servers their latest minor release. Or: ' || fix;
    END IF;
    SELECT name INTO differing FROM unnest(collations) id, LATERAL (SELECT id::regcollation::text) named(name)
    WHERE needs ~ 'locale|text search' AND own -> 'collations' -> name IS DISTINCT FROM source -> 'collations' -> name;
    IF differing IS NOT NULL OR needs ~ 'encoding' AND own -> 'encoding' <> source -> 'encoding' THEN
      RAISE 'generated column % depends on the locale or encoding, and the replica''s differs from the source''s', {name}
        USING ERRCODE = '0A000',
          DETAIL = format(
            'It uses %s. The source has %s, and the replica %s.', subject,
            coalesce(source -> 'collations' ->> differing, source ->> 'locale'),
            coalesce(own -> 'collations' ->> differing, own ->> 'locale')),
          HINT = format(
            'Name a collation in its expression, exclude the table, or give the replica a new database, with the '
            'source''s version of the collation: CREATE DATABASE replica TEMPLATE template0 %s;', source ->> 'locale');
    END IF;
    IF needs ~ 'text search' AND (own -> 'text_search' <> source -> 'text_search' OR own ->> 'text_search' = 'own') THEN
      RAISE 'generated column % uses text search, which is not proven to find the same words on the replica', {name}
        USING ERRCODE = '0A000', HINT = 'Give the replica the source''s release and configuration. Or: ' || fix,
          DETAIL = format(
            'The source has PostgreSQL %s, and the replica %s. Stemmers change between releases. A configuration '
            'must be built in, and be defined alike on both.', source -> 'release', own -> 'release');
    END IF;
    IF needs ~ 'text search' AND own -> 'stop_words' <> source -> 'stop_words' THEN
      RAISE 'generated column % uses text search, and the replica''s stop words differ from the source''s', {name}
        USING ERRCODE = '0A000', HINT = 'Give the replica the source''s files tsearch_data/*.stop, and restart it. Or: ' || fix;
    ELSIF needs ~ 'text search' AND source ->> 'edited' ~ '/unread' THEN
      RAISE 'generated column % uses text search, and a session of the source may still have former stop words', {name}
        USING ERRCODE = '0A000', HINT = 'End the source''s sessions that began before its file tsearch_data/*.stop was written.';
    END IF;
  END LOOP;
END
