-- Takes the parse tree of a generated column, as "tree", and returns the definitions of the user-defined functions that
-- it calls. Two servers that return the same text compute the same values. The text begins with "?" if the definitions
-- cannot prove that. IMMUTABLE is only a claim, so a function must be one expression that reads no table and calls only
-- immutable functions of PostgreSQL or of extensions.
-- PostgreSQL keeps no parse tree for a function body that is a string. The source checks only the form of such a body;
-- the replica parses it into a temporary function of the same name, and checks that (see check-generated.sql).
WITH called AS (
  SELECT p.oid, proargdefaults, proisstrict, prorettype, proconfig, prosrc, lanname, prosqlbody IS NULL AS is_string,
    body
  FROM (SELECT DISTINCT matched[1]::oid FROM regexp_matches(tree, 'funcid (\d+)', 'g') matched) ids(id),
    LATERAL (SELECT * FROM pg_proc WHERE oid = id AND id >= 16384 LIMIT 1) p
  JOIN pg_language l ON l.oid = prolang,
    concat(
      coalesce(
        (SELECT prosqlbody FROM pg_proc
         WHERE (proname, proargtypes, pronamespace) = (p.proname, p.proargtypes, pg_my_temp_schema())),
        prosqlbody),
      proargdefaults) body
  WHERE NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'e')
),
-- The OIDs of the text search objects that constants name. A parse tree lists a constant's bytes, lowest first.
searches AS (
  SELECT in_body,
    (bytes[1]::int8 & 255)
      + (bytes[2]::int8 & 255) * 256 + (bytes[3]::int8 & 255) * 65536 + (bytes[4]::int8 & 255) * 16777216
      AS id
  FROM (SELECT tree, false UNION ALL SELECT body, true FROM called) trees(nodes, in_body),
    regexp_matches(nodes, ':consttype (?:3734|3769) [^[}]*\[ (-?\d+) (-?\d+) (-?\d+) (-?\d+) ', 'g') bytes
)
SELECT coalesce(string_agg(definition, '; ' ORDER BY definition ^@ '?' DESC, definition COLLATE "C"), '')
FROM (
  SELECT CASE
    WHEN body !~ '[{](RANGETBLENTRY|RTE|SQLVALUEFUNCTION|AGGREF|WINDOWFUNC|XMLEXPR|JSON[A-Z]*EXPR) |:consttype '
          '(24|220[2-6]|4089|4096|4191) '
        -- No dependency leads from an operator's function to the table, so its replacement would go unreported.
        AND strpos(tree, ':opfuncid ' || called.oid || ' ') = 0
        AND NOT EXISTS (SELECT FROM unnest(proconfig) setting WHERE NOT setting ^@ 'search_path=')
        AND (has_plain_types OR NOT is_string AND body !~ '[{]COERCEVIAIO ')
        AND NOT EXISTS (
          SELECT FROM regexp_matches(body, 'funcid (\d+)', 'g') matched
          WHERE (
            -- These are only STABLE because they can print any type, or because they read a file of rules.
            SELECT provolatile <> 'i'
                AND NOT (
                  has_plain_types AND proname ~ '^(array_to_string|concat|concat_ws|anytextcat|textanycat|unaccent)$')
              OR oid >= 16384
                AND NOT EXISTS (
                  SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = pg_proc.oid AND deptype = 'e')
            FROM pg_proc WHERE oid = matched[1]::oid LIMIT 1))
        AND (
          NOT is_string
            OR ({string_expression}) IS NOT NULL
              -- Each session looks a string's names up in its own search path, so none may have a second meaning.
              AND NOT EXISTS (
                SELECT FROM regexp_matches(prosrc, '(?:"([^"]+)"|([[:alnum:]_$]+))(?=\s*(?:\(|--))', 'g') word,
                  LATERAL (
                    SELECT oid, proname, proargtypes FROM pg_proc
                    WHERE proname = coalesce(word[1], lower(word[2] COLLATE "C"))::name OFFSET 0) namesake
                WHERE namesake.oid >= 16384
                  AND (
                    NOT EXISTS (
                        SELECT FROM pg_depend
                        WHERE classid = 'pg_proc'::regclass AND objid = namesake.oid AND deptype = 'e')
                      OR 16384 > ALL (namesake.proargtypes)
                        AND EXISTS (SELECT FROM pg_proc WHERE proname = namesake.proname AND oid < 16384)))
              AND NOT EXISTS (
                SELECT FROM pg_operator o
                WHERE o.oid >= 16384 AND greatest(oprleft, oprright) < 16384 AND strpos(prosrc, oprname) > 0
                  AND NOT EXISTS (
                    SELECT FROM pg_depend WHERE classid = 'pg_operator'::regclass AND objid = o.oid AND deptype = 'e')))
      THEN concat_ws(
        ' ', called.oid::regprocedure,
        CASE WHEN proargdefaults IS NOT NULL THEN 'DEFAULT ' || pg_get_expr(proargdefaults, 0) END,
        CASE WHEN is_string THEN '(' || pg_get_function_identity_arguments(called.oid) || ')' END,
        'RETURNS', prorettype::regtype, CASE WHEN proisstrict THEN 'STRICT' END, 'SET ' || proconfig[1],
        coalesce(pg_get_function_sqlbody(called.oid), 'LANGUAGE ' || lanname || ' AS ' || quote_literal(prosrc)),
        -- The rules of unaccent change from one major release to the next.
        CASE
          WHEN coalesce(pg_get_function_sqlbody(called.oid), prosrc) ~* '\munaccent\M' THEN (
            SELECT concat(
              'with unaccent of PostgreSQL ', current_setting('server_version_num')::int / 10000, ' and ',
              string_agg(DISTINCT dictinitoption, ', '))
            FROM pg_ts_dict WHERE dictname = 'unaccent') END)
    ELSE '?' || called.oid::regprocedure END
  -- No setting of a session changes how these types are read or printed: booleans, integers, numeric, text, uuid, JSON,
  -- tsvector, and arrays of these. Numbers below 16 are not types.
  FROM called,
    LATERAL (
      SELECT NOT EXISTS (
        SELECT FROM regexp_matches(body, ':(\w*)(?:type|typeid|typeId) (\d+)', 'g') field
        WHERE field[2]::int8 >= 16 AND NOT (field[1] = 'const' AND field[2] IN ('3734', '3769'))
          AND field[2]::int8 NOT IN (
            16, 18, 20, 21, 23, 25, 114, 705, 1000, 1005, 1007, 1009, 1014, 1015, 1016, 1042, 1043, 1231, 1700, 2950,
            2951, 3614, 3802))) types(has_plain_types)
  UNION ALL
  SELECT '?a text search configuration or dictionary of your own' FROM searches
  WHERE id >= 16384
    AND NOT (
      in_body
        AND EXISTS (
          SELECT FROM pg_ts_dict
          JOIN pg_depend ON (classid, objid, deptype) = ('pg_ts_dict'::regclass, pg_ts_dict.oid, 'e')
          WHERE pg_ts_dict.oid = id::oid AND dictname = 'unaccent'))) each_function(definition)
