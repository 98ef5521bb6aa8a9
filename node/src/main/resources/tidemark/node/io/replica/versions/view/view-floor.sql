-- See ViewFloors. A user's text may look like one of these calls, so the highest number counts.
SELECT (
    SELECT greatest(max(found[1]::numeric), (SELECT max(since) FROM tidemark_data.followed WHERE relation = v.oid), 0)
    FROM regexp_matches(pg_get_viewdef(v.oid),
      'tidemark(?:[.]readable[(]''(?:[^'']|'''')*''::text, |_data[.]lowest_planning[(])[('']?([0-9]{1,19})', 'g') found
    WHERE found[1]::numeric <= 9223372036854775807)::int8
FROM pg_class v
WHERE v.oid = to_regclass(?) AND relkind = 'v' AND tidemark.has_trusted_owner(v.oid)
  AND (relnamespace <> 'tidemark_data'::regnamespace OR obj_description(v.oid, 'pg_class') IS NULL)
  AND EXISTS (
    SELECT FROM pg_rewrite r JOIN pg_depend d ON (d.classid, d.objid, d.refclassid) = (r.tableoid, r.oid, 'pg_proc'::regclass)
      JOIN pg_proc f ON f.oid = d.refobjid
    WHERE ev_class = v.oid AND pronamespace IN ('tidemark'::regnamespace, 'tidemark_data'::regnamespace)
    HAVING count(*) > 0 AND bool_and(proname NOT IN ('refusal', 'refuse_rows', 'exists_until')))
