-- The views of an earlier attempt, and whether each has one of these names.
SELECT DISTINCT ev_class::regclass::text, ev_class IN (SELECT to_regclass(unnest(?::text[]))::oid) IS TRUE
FROM pg_rewrite r JOIN pg_class v ON v.oid = ev_class JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = r.oid
WHERE refobjid IN ('tidemark.guard'::regproc, 'tidemark_data.refusal'::regproc) AND relkind = 'v' AND relnamespace <> 'tidemark'::regnamespace
