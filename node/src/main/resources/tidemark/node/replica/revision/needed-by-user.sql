-- Of a row n of pg_namespace: whether dropping the schema would take a table or a materialized view of the user's own
-- with it, or a column of one, also by way of domains, arrays, ranges, composites, views and generated columns.
EXISTS (
  WITH RECURSIVE dropped(catalog, object) AS (
    SELECT 'pg_namespace'::regclass::oid, n.oid
    UNION
    SELECT next.* FROM dropped, LATERAL (
      SELECT classid, objid FROM pg_depend WHERE refclassid = catalog AND refobjid = object
      UNION ALL
      -- An internal part stands for its whole: a composite's relation for the type, a rule for its view.
      SELECT refclassid, refobjid FROM pg_depend WHERE classid = catalog AND objid = object AND deptype = 'i' OFFSET 0) next)
  SELECT FROM dropped WHERE catalog = 'pg_class'::regclass AND (
    SELECT relkind IN ('r', 'p', 'm') AND relnamespace::regnamespace::text !~ '^tidemark(_data$|_retired_\d|$)'
    FROM pg_class WHERE pg_class.oid = object))
