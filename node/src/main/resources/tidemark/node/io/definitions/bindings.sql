-- Part of definitions.sql: the rows of Definitions.Binding for the chosen objects.
SELECT DISTINCT owner, 0::oid AS id, 'USE' AS kind, name, '' AS arguments, '' AS result, '' AS body, '' AS options, schema AS path
FROM (
    SELECT r.oid, w.tableoid, w.oid, NULL FROM rel r JOIN pg_rewrite w ON ev_class = r.oid AND rulename = '_RETURN'
    UNION ALL SELECT oid, 'pg_proc'::regclass, oid, NULL FROM routine
    UNION ALL SELECT r.oid, p.tableoid, p.oid, concat(polqual) FROM rel r JOIN pg_policy p ON polrelid = r.oid AND polcmd IN ('r', '*')
  ) part(owner, catalog, id, tree),
  LATERAL (
    SELECT coalesce(proname, oprname)::text, coalesce(CASE oprname WHEN '=' THEN oprnamespace::regnamespace::text END, '')
    FROM pg_depend
    LEFT JOIN pg_proc p ON refclassid = 'pg_proc'::regclass AND p.oid = refobjid
    LEFT JOIN pg_operator o ON refclassid = 'pg_operator'::regclass AND o.oid = refobjid
    WHERE classid = catalog AND objid = id AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass) AND refobjid >= 16384
      AND (tree IS NULL OR tree ~ format('(id|no|op|nos [(]o[ 0-9]*) %s\M', refobjid)) -- Not only in WITH CHECK.
      -- An aggregate is printed without these, which only make it faster.
      AND NOT EXISTS (
        SELECT FROM pg_aggregate
        WHERE aggfnoid = id AND refobjid IN (aggcombinefn, aggsortop) AND refobjid NOT IN (aggtransfn, aggfinalfn))
    OFFSET 0) used(name, schema)
UNION ALL
SELECT oid, 0, 'SIGNATURE', '', coalesce((
    SELECT string_agg(
      concat(
        CASE mode WHEN 'v' THEN 'VARIADIC ' END, quote_ident(nullif(label, '')) || ' ', format_type(type, NULL),
        CASE WHEN place > pronargs - pronargdefaults THEN ' DEFAULT NULL' END),
      ', ' ORDER BY place)
    FROM pg_proc p,
      LATERAL (
        SELECT *, row_number() OVER (ORDER BY n) AS place
        FROM unnest(coalesce(proallargtypes, proargtypes::oid[]), proargmodes, proargnames) WITH ORDINALITY each(type, mode, label, n)
        WHERE coalesce(mode, 'i') IN ('i', 'b', 'v')) inputs
    WHERE p.oid = routine.oid), ''),
  (SELECT format_type(prorettype, NULL) FROM pg_proc p WHERE p.oid = routine.oid LIMIT 1), '', '', ''
FROM routine
UNION ALL
SELECT y.oid, c.oid, 'CHECK', y.name, format_type(typbasetype, NULL),
  -- It is pure if every stored value is sure to pass it, for every reader.
  CASE WHEN convalidated AND conbin::text !~ 'SQLVALUEFUNCTION|COERCETODOMAIN ' AND NOT EXISTS (
      SELECT FROM regexp_matches(conbin::text, ':(?:op)?funcid (\d+)', 'g') found JOIN pg_proc p ON p.oid = found[1]::oid
      WHERE provolatile <> 'i' OR p.oid >= 16384 AND p.oid NOT IN (TABLE foreign_to_us)) THEN 'pure' ELSE '' END,
  pg_get_expr(conbin, 0), quote_ident(conname), coalesce((
    SELECT string_agg(DISTINCT oprnamespace::regnamespace::text, ', ') FROM pg_depend JOIN pg_operator o ON o.oid = refobjid
    WHERE classid = c.tableoid AND objid = c.oid AND refclassid = o.tableoid AND oprname = '='), '')
FROM typ y JOIN pg_constraint c ON contypid = y.oid WHERE contype = 'c'
UNION ALL
SELECT oid, oid, 'CHECK', name, format_type(typbasetype, NULL), 'pure',
  format('CASE WHEN num_nulls(VALUE) = 0 THEN true ELSE tidemark.refuse_null(%L) END', name), '_tm_not_null', ''
FROM typ WHERE typnotnull
