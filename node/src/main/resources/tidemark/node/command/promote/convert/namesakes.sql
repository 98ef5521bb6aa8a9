-- The replica's own objects that have to make way for the source's (see OwnObjects), each with a statement that renames
-- it unless that has been done. The parameters are the source's objects, and the types that replication has made.
WITH wanted AS MATERIALIZED (
  SELECT given.*, n.oid AS space
  FROM json_to_recordset(?::json) given(object int4, kind text, schema name, name name, arguments text, sql text)
  JOIN pg_namespace n ON nspname = schema
), held(object, catalog, id, name, owner, word, type) AS MATERIALIZED (
  SELECT object, c.tableoid, c.oid, relname, relowner, 'TABLE', reltype
  FROM wanted JOIN pg_class c ON (relname, relnamespace) = (name, space)
  WHERE kind <> 'ROUTINE' AND relkind IN ('v', 'm', 'S') AND NOT tidemark.is_replicated_view(c.oid)
  UNION ALL
  SELECT object, y.tableoid, y.oid, typname, typowner, 'TYPE', y.oid
  FROM wanted JOIN pg_type y ON (typname, typnamespace) = (name, space) LEFT JOIN pg_class c ON c.oid = typrelid
  WHERE kind <> 'ROUTINE' AND (typtype IN ('e', 'd') OR relkind = 'c')
    AND y.oid NOT IN (SELECT to_regtype(own)::oid FROM unnest(?::text[]) own WHERE to_regtype(own) IS NOT NULL)
    AND NOT EXISTS (
      SELECT FROM pg_depend JOIN pg_class storage ON classid = storage.tableoid AND objid = storage.oid
      WHERE refclassid = y.tableoid AND refobjid IN (y.oid, y.typarray) AND storage.relnamespace = 'tidemark_data'::regnamespace)
), moving AS MATERIALIZED (
  -- The types whose names will mean others. A table's view gives up its name too.
  SELECT unnest(ARRAY[y.oid, typarray]) AS oid FROM pg_type y LEFT JOIN pg_class c ON c.oid = typrelid
  WHERE y.oid IN (SELECT type FROM held)
    OR CASE WHEN relkind = 'v' AND c.oid >= 16384 THEN tidemark.is_replicated_view(c.oid) END
)
SELECT object, pg_describe_object(catalog, id, 0), id::int8, word = 'ROUTINE',
  format(
    'SELECT tidemark.run(format(%L, oid::%s, %L)) FROM %s WHERE oid = %s AND %s = %L',
    'ALTER ' || word || ' %s RENAME TO %I', reference, ('replica_' || id || '_' || name)::name, catalog::regclass, id,
    name_column, name),
  pg_has_role(owner, 'USAGE')
FROM (
    TABLE held
    UNION ALL
    SELECT object, p.tableoid, p.oid, proname, proowner, 'ROUTINE', 0
    FROM wanted JOIN pg_proc p ON (proname, pronamespace) = (name, space) AND oidvectortypes(proargtypes) = arguments
    WHERE kind = 'ROUTINE' AND CASE
      WHEN prokind = 'a' OR coalesce(proallargtypes, proargtypes::oid[]) || prorettype && ARRAY(TABLE moving) THEN true
      ELSE NOT starts_with(sql, pg_get_functiondef(p.oid)) END) own
  JOIN (VALUES ('TABLE', 'regclass', 'relname'), ('TYPE', 'regtype', 'typname'), ('ROUTINE', 'regprocedure', 'proname'))
    naming(word, reference, name_column) USING (word)
WHERE NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid) = (catalog, id) AND deptype = 'e')
  -- In a rehearsal, what has been carried is yet to be withdrawn.
  AND id NOT IN (
    SELECT coalesce(relation::oid, routine::oid, f.type::oid, 0) FROM tidemark_data.followed f
    WHERE to_regclass('tidemark.promotion') IS NULL)
