-- The storage that each of some tables had at an LSN: the first that was retired above it, or else the present.
-- Any role may give a schema such a name, so the owner counts too.
SELECT DISTINCT ON (relation) relation, lsn, storage::int8
FROM unnest(?::int4[], ?::int8[]) whole(relation, lsn)
JOIN (
  SELECT substring(relname FROM '_(\d+)$')::oid::int4, c.oid,
    substring(nspname FROM '^tidemark_retired_(\d+)_')::int8,
    substring(nspname FROM '^tidemark_retired_\d+_(\d+)_')::int8
  FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
  WHERE relkind = 'r' AND relname ~ '^versions_' AND nspname ~ '^tidemark_(data$|retired_\d)'
    AND pg_has_role(nspowner, (SELECT nspowner FROM pg_namespace WHERE nspname = 'tidemark'), 'USAGE')
  OFFSET 0) stored(relation, storage, retired, number) USING (relation)
WHERE retired > lsn OR retired IS NULL
ORDER BY relation, retired NULLS LAST, number
