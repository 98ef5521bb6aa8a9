-- Statements that remove the tables of an earlier attempt, whatever schema changes they went through.
SELECT format('DROP VIEW IF EXISTS %s CASCADE', ev_class::regclass)
FROM pg_rewrite r JOIN pg_class v ON v.oid = ev_class JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = r.oid
WHERE refobjid IN ('tidemark.guard'::regproc, 'tidemark_data.refusal'::regproc) AND relkind = 'v' AND relnamespace <> 'tidemark'::regnamespace
UNION ALL
SELECT format('DROP TABLE tidemark_data.versions_%1$s CASCADE; DROP TYPE tidemark_data.write_%1$s; DROP FUNCTION tidemark_data.apply_%1$s',
              substr(relname, length('versions_') + 1))
FROM pg_class WHERE relnamespace = 'tidemark_data'::regnamespace AND relkind = 'r' AND relname ~ '^versions_'
  AND substring(relname FROM '_(\d+)$')::oid::int4 <> ALL (ARRAY{kept}::int4[])
UNION ALL
SELECT format('DROP SCHEMA %I CASCADE', nspname) FROM pg_namespace WHERE nspname ~ '^tidemark_retired_'
