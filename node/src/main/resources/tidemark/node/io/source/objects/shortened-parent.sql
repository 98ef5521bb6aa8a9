-- For a row c of pg_class that is not selected: the name of a replicated parent that would lack its rows, unless the
-- operator has accepted that.
(SELECT name FROM pg_inherits,
   LATERAL (
     SELECT (SELECT nspname FROM pg_namespace WHERE oid = c.relnamespace LIMIT 1) || '.' || c.relname FROM pg_class c
     WHERE c.oid = inhparent AND {eligible} AND c.relkind <> 'f' AND c.relpersistence = 'p' LIMIT 1) parent(name)
 WHERE inhrelid = c.oid AND 'partial:' || name <> ALL ({accepted}) LIMIT 1)
