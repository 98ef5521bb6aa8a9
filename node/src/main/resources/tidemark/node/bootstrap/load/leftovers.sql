-- Statements that remove the tables of an earlier attempt at the initial sync, whatever schema changes they went
-- through.
SELECT format(
  'SELECT tidemark.safe_drop(''TABLE'', ''tidemark_data.versions_%1$s''); DROP TYPE tidemark_data.write_%1$s; '
  'DROP FUNCTION tidemark_data.apply_%1$s, tidemark_data.bulk_%1$s',
  substr(relname, length('versions_') + 1))
FROM pg_class
WHERE relnamespace = 'tidemark_data'::regnamespace AND relkind = 'r' AND relname ~ '^versions_'
  AND substring(relname FROM '_(\d+)$')::oid::int4 <> ALL (ARRAY{kept}::int4[])
