-- The views that readers had before this database is synced again: the name in SQL, the schema, the name, the columns,
-- whether it has one of the given names, and whether anything else depends on it or on its row type.
SELECT v.oid::regclass::text, nspname, relname,
  ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = v.oid AND attnum > 0 ORDER BY attnum),
  v.oid IN (SELECT to_regclass(unnest(?::text[]))::oid) IS TRUE OR nspname = 'tidemark_data', -- See owners_view.
  EXISTS (
    SELECT FROM (
        VALUES ('pg_class'::regclass, v.oid), ('pg_type', y.oid), ('pg_type', y.typarray)) own(catalog, object),
      LATERAL (
        SELECT classid, objid FROM pg_depend WHERE refclassid = catalog AND refobjid = object AND deptype = 'n'
        OFFSET 0) d
    WHERE classid <> 'pg_rewrite'::regclass OR (SELECT ev_class FROM pg_rewrite WHERE oid = objid) <> v.oid)
FROM pg_class v JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_type y ON y.oid = reltype
WHERE relkind = 'v' AND nspname NOT IN ('tidemark', 'tidemark_retired_views')
  AND v.oid IN (
    SELECT ev_class FROM pg_rewrite r JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = r.oid
    WHERE refobjid IN ('tidemark.guard'::regproc, 'tidemark_data.refusal'::regproc))
  AND tidemark.is_replicated_view(v.oid)
