-- Some types and collations and all that they are built from, each after its parts, as the JSON of a UserType record. A
-- domain comes without its constraints: the source has checked the values, and partial rows hold nulls. A type that no
-- replica can have gets a substitute there: a domain over text, under the type's own name. A transaction with an old
-- snapshot can see two versions of a catalog row, hence LIMIT 1.
WITH RECURSIVE used(oid, whole, depth) AS (
  SELECT oid, 0::oid, 0 FROM ({roots}) roots(oid) WHERE oid >= 16384
  UNION
  SELECT part.oid, used.oid, depth + 1
  FROM used,
    LATERAL (
      SELECT unnest(
        ARRAY[typelem, typbasetype, typcollation]
          || ARRAY(
            SELECT unnest(ARRAY[atttypid, attcollation]) FROM pg_attribute
            WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped)
          || ARRAY(SELECT unnest(ARRAY[rngsubtype, rngcollation]) FROM pg_range WHERE rngtypid = y.oid)
          || ARRAY(SELECT rngtypid FROM pg_range WHERE rngmultitypid = y.oid))
      FROM pg_type y WHERE y.oid = used.oid) part(oid)
  WHERE part.oid >= 16384 AND depth < 100
),
entries AS (SELECT oid, max(depth) AS depth FROM used GROUP BY oid), types AS MATERIALIZED (
  SELECT y.oid, y.oid::regtype::text AS name, typtype, typnamespace, extname, extnamespace,
    is_array, is_row_type, fields.*,
    CASE
      WHEN is_array THEN NULL
      WHEN is_row_type THEN 'the type is the row type of a table or view'
      WHEN extname IS NOT NULL THEN NULL
      WHEN typtype = 'b' THEN 'the type is a base type that belongs to no extension'
      WHEN typtype = 'r' THEN (
        SELECT 'the type is a range with a canonical function or an operator class of its own' FROM pg_range
        WHERE rngtypid = y.oid
          AND (
            rngcanonical::oid <> 0
              OR rngsubopc >= 16384
                AND (
                  SELECT true FROM pg_depend
                  WHERE classid = 'pg_opclass'::regclass AND objid = rngsubopc AND deptype = 'e'
                  LIMIT 1) IS NULL)) END AS obstacle
  FROM entries,
    LATERAL (
      SELECT oid, typtype, typnamespace, typrelid, typbasetype, typtypmod, typcollation,
        typsubscript = 'array_subscript_handler'::regproc AND typtype = 'b' AS is_array,
        typtype = 'c' AND (SELECT relkind <> 'c' FROM pg_class WHERE pg_class.oid = typrelid LIMIT 1) AS is_row_type
      FROM pg_type WHERE pg_type.oid = entries.oid LIMIT 1) y
  LEFT JOIN LATERAL (
      SELECT extname, extnamespace FROM pg_extension
      WHERE pg_extension.oid = (
        SELECT refobjid FROM pg_depend WHERE classid = 'pg_type'::regclass AND objid = y.oid AND deptype = 'e' LIMIT 1)
      LIMIT 1) e ON true,
    LATERAL (
      -- The fields of a composite or a row type, or the one type that a domain or a range is over.
      SELECT string_agg(concat(quote_ident(attname) || ' ', spelled), ', ' ORDER BY attnum) AS fields,
        string_agg(concat(attnum, ':', atttypid), ' ' ORDER BY attnum) AS field_types,
        array_agg(DISTINCT atttypid::int4) FILTER (WHERE atttypid < 16384) AS built_in_parts,
        min(atttypid::regtype::text) FILTER (WHERE spelled ~ '^text\M' AND atttypid NOT IN (25, 1009)) AS field_as_text
      FROM (
        SELECT *, {column} ->> 'type' AS spelled
        FROM (
          SELECT attnum, attname, atttypid, atttypmod, attcollation FROM pg_attribute
          WHERE attrelid = y.typrelid AND attnum > 0 AND NOT attisdropped
          UNION ALL SELECT 0, NULL, y.typbasetype, y.typtypmod, y.typcollation WHERE y.typtype = 'd'
          UNION ALL SELECT 0, NULL, rngsubtype, -1, 0 FROM pg_range WHERE rngtypid = y.oid OFFSET 0) attribute
        OFFSET 0) field) fields
), with_text(oid) AS (
  -- Text sorts differently, so a range over one of these could refuse or reorder its bounds.
  SELECT oid FROM types WHERE obstacle IS NOT NULL OR field_as_text IS NOT NULL AND extname IS NULL
  UNION
  SELECT whole FROM with_text JOIN used USING (oid)
), described(oid, name, is_collation, schema, own, kept_as_text, definition, labels, statement) AS (
  SELECT y.oid, name, false, coalesce(extnamespace, typnamespace),
    extname IS NULL AND statement IS NOT NULL AND typtype <> 'm',
    coalesce(reason, CASE WHEN extname IS NULL THEN 'the type holds values of type ' || field_as_text END),
    CASE WHEN typtype = 'c' THEN field_types END,
    ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = y.oid AND extname IS NULL ORDER BY enumsortorder), statement
  FROM types y,
    LATERAL (
      SELECT coalesce(
        obstacle,
        CASE
          WHEN typtype IN ('r', 'm') AND extname IS NULL AND y.oid = ANY (ARRAY(TABLE with_text))
            THEN 'the range''s bounds cannot be ordered as on the source' END) AS reason OFFSET 0) judged,
    LATERAL (
      SELECT format('CREATE DOMAIN %s AS text;', name) AS as_domain,
        -- Rows are found by the "=" in the schema of their key's operator class.
        format(
          ' COMMENT ON TYPE %1$s IS %3$L;'
          ' CREATE FUNCTION %2$s.tidemark_text_equal(%1$s, '
          '%1$s) RETURNS bool LANGUAGE sql IMMUTABLE STRICT PARALLEL SAFE RETURN $1::text = $2::text;'
          ' CREATE OPERATOR %2$s.= (LEFTARG = %1$s, RIGHTARG = %1$s, FUNCTION = %2$s.tidemark_text_equal)',
          name, typnamespace::regnamespace,
          'Kept as text by Tidemark: ' || reason) AS with_equality
      OFFSET 0) stand_in,
    LATERAL (
      SELECT CASE
        WHEN is_array OR is_row_type OR typnamespace::regnamespace::text = 'information_schema' THEN NULL
        WHEN reason IS NOT NULL THEN as_domain || with_equality
        -- Its values could be kept as text, but would then compare and sort as text, and have none of its functions.
        WHEN extname IS NOT NULL THEN format(
          'DO %L',
          format(
            'DECLARE why text := ''its version there lacks the type''; '
            'BEGIN BEGIN %7$sCREATE EXTENSION IF NOT EXISTS %1$I SCHEMA %2$s CASCADE;'
            ' IF to_regtype(%3$L) IS NULL THEN ALTER EXTENSION %1$I SET SCHEMA %2$s; END IF;'
            ' EXCEPTION WHEN feature_not_supported OR undefined_file OR insufficient_privilege OR '
            'object_not_in_prerequisite_state'
            ' OR duplicate_object THEN why := SQLERRM; END;'
            ' IF to_regtype(%3$L) IS NULL THEN RAISE feature_not_supported USING MESSAGE = %4$L || why, HINT = %5$L;'
            -- A type that only has the same name could compare and sort differently.
            ' ELSIF NOT EXISTS (SELECT FROM pg_depend JOIN pg_extension e ON e.oid = refobjid WHERE classid = '
            '''pg_type''::regclass'
            ' AND objid = to_regtype(%3$L) AND deptype = ''e'' AND extname = %1$L)'
            ' THEN RAISE duplicate_object USING MESSAGE = %6$L; END IF; END',
            extname, extnamespace::regnamespace, name,
            format('type %s needs the extension %s on the replica: ', name, extname),
            format(
              'Install it on the replica''s server, and have a superuser run: CREATE EXTENSION %I SCHEMA %s CASCADE;'
              ' or exclude the tables that use it.',
              extname, extnamespace::regnamespace),
            format(
              'type %s belongs to the extension %s on the source, but the replica has another type of that name.'
              ' Rename or drop the type on the replica.',
              name, extname),
            -- CASCADE would put the extensions that this one requires into its own schema.
            (SELECT string_agg(
                 format(
                   'IF to_regnamespace(%2$L) IS NULL THEN CREATE SCHEMA %2$s; END IF;'
                   ' CREATE EXTENSION IF NOT EXISTS %1$I SCHEMA %2$s CASCADE; ',
                   required.extname, required.extnamespace::regnamespace),
                 '' ORDER BY required.oid)
             FROM pg_extension own JOIN pg_depend ON classid = own.tableoid AND objid = own.oid
             JOIN pg_extension required ON refclassid = required.tableoid AND required.oid = refobjid
             WHERE own.extname = y.extname AND required.extnamespace <> own.extnamespace
               AND required.extname <> 'plpgsql')))
        WHEN typtype = 'e' THEN format(
          'CREATE TYPE %s AS ENUM (%s)', name,
          (SELECT string_agg(quote_literal(enumlabel), ', ' ORDER BY enumsortorder) FROM pg_enum
           WHERE enumtypid = y.oid))
        WHEN typtype = 'm' THEN ({check_multirange})
        WHEN typtype = 'd' THEN format('CREATE DOMAIN %s AS %s', name, fields)
        WHEN typtype = 'c' THEN format('CREATE TYPE %s AS (%s)', name, fields)
        WHEN typtype = 'r' THEN (
          -- A role that is no superuser cannot move the constructors of an earlier range out of the way. The new
          -- ones then get names of their own.
          SELECT format(
            'DO %L',
            format(
              'DECLARE spare text := ''tidemark_'' || md5(random()::text); BEGIN '
              'CREATE TYPE %1$s AS RANGE (%2$s, MULTIRANGE_TYPE_NAME = %3$s.%4$I); '
              'EXCEPTION WHEN duplicate_function THEN IF current_setting(''is_superuser'')::bool THEN RAISE; END IF; '
              'EXECUTE format(''CREATE TYPE %%1$s.%%2$s AS RANGE (%%3$s, MULTIRANGE_TYPE_NAME = %%1$s.%%2$s_multi); '
              'ALTER TYPE %%1$s.%%2$s_multi RENAME TO %%4$I; ALTER TYPE %%1$s.%%2$s RENAME TO %%5$I'', '
              '%3$L, spare, %2$L, %4$L, %5$L); END',
              name,
              concat(
                'SUBTYPE = ', rngsubtype::regtype, ', COLLATION = ' || nullif(rngcollation, 0)::regcollation,
                (SELECT format(', SUBTYPE_OPCLASS = %s.%I', opcnamespace::regnamespace, opcname)
                 FROM pg_opclass WHERE pg_opclass.oid = rngsubopc AND NOT opcdefault LIMIT 1)),
              typnamespace::regnamespace, CASE WHEN apart THEN provisional ELSE multi_name END,
              (SELECT typname FROM pg_type own WHERE own.oid = y.oid LIMIT 1)))
            -- A multirange's constructors are created in its range's schema, where another's may have their name.
            || CASE WHEN apart THEN format('; CREATE SCHEMA IF NOT EXISTS %s', multi_schema) || (
                 SELECT string_agg(format(
                   '; ALTER %1$s %2$s.%3$s%4$s SET SCHEMA %5$s; ALTER %1$s %5$s.%3$s%4$s RENAME TO %6$I',
                   kind, typnamespace::regnamespace, provisional, arguments, multi_schema, multi_name), '')
                 FROM (VALUES ('FUNCTION', '()'), ('FUNCTION', format('(%s)', name)),
                              ('FUNCTION', format('(%s[])', name)), ('TYPE', '')) objects(kind, arguments))
               ELSE '' END
          FROM pg_range, LATERAL (
            SELECT m.typnamespace::regnamespace AS multi_schema, m.typname AS multi_name,
              m.typnamespace <> y.typnamespace AS apart, format('tidemark_%s_multirange', y.oid) AS provisional
            FROM pg_type m WHERE m.oid = rngmultitypid LIMIT 1) multirange
          WHERE rngtypid = y.oid) END AS statement OFFSET 0) made
  UNION ALL
  SELECT c.oid, name, true, collnamespace, own, NULL, NULL, '{}',
    CASE
      WHEN own THEN format('DROP COLLATION IF EXISTS %1$s; CREATE COLLATION %1$s (%2$s)', name, options)
      ELSE format(
        'DO %L',
        format(
          'BEGIN IF to_regcollation(%L) IS NULL THEN %s; END IF; END', name,
          coalesce(extension, format('CREATE COLLATION %s (%s)', name, options)))) END
  FROM entries,
    LATERAL (
      -- The names of pg_collation's columns differ between releases.
      SELECT oid, oid::regcollation::text AS name, collnamespace,
        concat_ws(
          ', ', 'PROVIDER = ' || CASE collprovider WHEN 'i' THEN 'icu' WHEN 'b' THEN 'builtin' ELSE 'libc' END,
          CASE collprovider
            WHEN 'c' THEN format('LC_COLLATE = %L, LC_CTYPE = %L', collcollate, collctype)
            ELSE format('LOCALE = %L', coalesce(to_jsonb(k) ->> 'colllocale', to_jsonb(k) ->> 'colliculocale')) END,
          'RULES = ' || quote_literal(to_jsonb(k) ->> 'collicurules'),
          'DETERMINISTIC = ' || collisdeterministic) AS options,
        (SELECT format('CREATE EXTENSION IF NOT EXISTS %I SCHEMA %s CASCADE', extname, extnamespace::regnamespace)
         FROM pg_extension
         WHERE pg_extension.oid = (
           SELECT refobjid FROM pg_depend WHERE classid = k.tableoid AND objid = k.oid AND deptype = 'e' LIMIT 1)
         LIMIT 1) AS extension
      FROM pg_collation k WHERE k.oid = entries.oid LIMIT 1) c,
    LATERAL (SELECT extension IS NULL AND collnamespace <> 'pg_catalog'::regnamespace AS own) ownership
  WHERE c.oid <> ALL (ARRAY(SELECT oid FROM types))
)
SELECT json_build_object(
  'id', d.oid::int4, 'name', name, 'collation', is_collation, 'own', own, 'labels', labels,
  'statement', coalesce(
    CASE
        WHEN schema::regnamespace::text ^@ 'pg_' THEN ''
        ELSE format('CREATE SCHEMA IF NOT EXISTS %s; ', schema::regnamespace) END
      || statement,
    ''),
  'definition', coalesce(definition, ''), 'kept_as_text', coalesce(kept_as_text, ''),
  'built_in_parts', coalesce((SELECT built_in_parts FROM types WHERE types.oid = d.oid), '{}'),
  'parts', ARRAY(SELECT DISTINCT part.oid::int4 FROM used part WHERE whole = d.oid ORDER BY 1))
FROM described d JOIN entries USING (oid)
ORDER BY depth DESC, d.oid
