-- The schema and name of each placeholder on a head, where no other view of Tidemark's selects from refusal().
SELECT DISTINCT nspname, relname
FROM pg_depend JOIN pg_rewrite r ON r.oid = objid JOIN pg_class v ON v.oid = ev_class
JOIN pg_namespace n ON n.oid = relnamespace
WHERE (classid, refclassid, refobjid) = ('pg_rewrite'::regclass, 'pg_proc'::regclass, 'tidemark_data.refusal'::regproc)
  AND nspname <> 'tidemark_retired_views' AND tidemark.is_replicated_view(v.oid)
