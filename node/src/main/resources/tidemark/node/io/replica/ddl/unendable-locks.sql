-- The transactions that we may not end, prepared ones among them, each with a table whose storage it has locked, or
-- with a parent whose view it has. The parameters are the parents' ids and names.
SELECT DISTINCT concat(l.pid, ' ', virtualtransaction), coalesce('pid ' || l.pid, 'a prepared transaction'), id
FROM pg_locks l
JOIN (
  SELECT oid, substring(relname FROM '_(\d+)$')::oid::int4 FROM pg_class
  WHERE relnamespace = 'tidemark_data'::regnamespace AND relname ~ '^(versions|current|undo)_.*\d$' AND relkind = 'r'
  UNION ALL SELECT to_regclass(name), id FROM unnest(?::int4[], ?::text[]) parent(id, name)
) relations(oid, id) ON relations.oid = l.relation
LEFT JOIN pg_stat_activity blocker USING (pid) LEFT JOIN pg_roles r ON r.oid = blocker.usesysid
WHERE l.database = (SELECT oid FROM pg_database WHERE datname = current_database()) AND granted
  AND (l.pid IS NULL OR {may_end} IS NOT TRUE)
