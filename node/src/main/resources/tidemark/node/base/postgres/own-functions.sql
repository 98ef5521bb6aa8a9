-- Of the parse tree "tree" of a generated column: the definitions of the users' functions that it calls, the same on any
-- server that computes the same. It begins with "?" if the definitions do not prove that: IMMUTABLE is only a claim, so
-- a function needs a parsed body that reads no table and calls only immutable functions of PostgreSQL or of extensions.
WITH called AS (
  SELECT p.oid, prosqlbody::text AS body, proisstrict, prorettype, proconfig
  FROM (SELECT DISTINCT matched[1]::oid FROM regexp_matches(tree, 'funcid (\d+)', 'g') matched) ids(id),
       LATERAL (SELECT * FROM pg_proc WHERE oid = id AND id >= 16384 LIMIT 1) p
  WHERE NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'e'))
SELECT coalesce(string_agg(definition, '; ' ORDER BY definition ^@ '?' DESC, definition COLLATE "C"), '')
FROM (
  SELECT CASE WHEN body !~ '[{](RANGETBLENTRY|RTE|SUBLINK|SQLVALUEFUNCTION|COERCEVIAIO|AGGREF|WINDOWFUNC|XMLEXPR|JSON[A-Z]*EXPR) |:consttype (24|220[2-6]|4089|4096|4191) '
               -- No dependency leads from an operator's function to the table, so its replacement would go unreported.
               AND strpos(tree, ':opfuncid ' || oid || ' ') = 0
               AND proconfig IS NULL AND NOT EXISTS (
                 SELECT FROM regexp_matches(body, 'funcid (\d+)', 'g') matched WHERE (
                   SELECT provolatile <> 'i' OR oid >= 16384 AND NOT EXISTS (
                     SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = pg_proc.oid AND deptype = 'e')
                   FROM pg_proc WHERE oid = matched[1]::oid LIMIT 1))
              THEN concat_ws(' ', oid::regprocedure, 'RETURNS', prorettype::regtype, CASE WHEN proisstrict THEN 'STRICT' END, pg_get_function_sqlbody(oid))
              ELSE '?' || oid::regprocedure END
  FROM called
  UNION ALL
  -- A constant is listed by its bytes, the lowest first. These are OIDs from 16384 on.
  SELECT '?a text search configuration or dictionary of your own'
  FROM regexp_matches(concat(tree, (SELECT string_agg(body, '') FROM called)),
                      ':consttype (?:3734|3769) [^[}]*\[ (-?\d+) (-?\d+) (-?\d+) (-?\d+) ', 'g') bytes
  WHERE NOT (bytes[3] = '0' AND bytes[4] = '0' AND bytes[2]::int BETWEEN 0 AND 63)) each_function(definition)
