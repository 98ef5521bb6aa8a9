-- The OIDs of the relations that a catalog has.
SELECT c.oid::int4 FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE CASE WHEN c.relkind IN ('r', 'p', 'f') THEN {kind} <> 'NOT_REPLICATED' END ORDER BY nspname, relname
