-- The storage that truncations gave each of some tables above an LSN. Any role may give a table such a name and such a
-- comment, so the owner counts too.
SELECT at[1]::int8, storage::int8
FROM unnest(?::int4[], ?::int8[]) whole(relation, lsn)
JOIN (
  SELECT substring(relname FROM '_(\d+)$')::oid::int4, c.oid,
    regexp_match(description, '^truncated at (\d+), change (\d+)$')::int8[]
  FROM pg_class c JOIN pg_description ON (objoid, classoid, objsubid) = (c.oid, c.tableoid, 0)
  WHERE relkind = 'r' AND relname ~ '^versions_'
    AND pg_has_role(relowner, (SELECT nspowner FROM pg_namespace WHERE nspname = 'tidemark'), 'USAGE')
  OFFSET 0) stored(relation, storage, at) USING (relation)
WHERE at[1] > lsn
ORDER BY at
