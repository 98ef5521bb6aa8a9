-- The relations that "include" and "exclude" select.
SELECT c.oid, (SELECT nspname FROM pg_namespace WHERE oid = c.relnamespace), c.relname, c.relkind, c.relpersistence,
  c.relreplident
FROM pg_class c WHERE CASE WHEN c.relkind IN ('r', 'p', 'f') THEN {eligible} END
