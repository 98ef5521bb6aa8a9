-- The schema and name of each placeholder on a head.
SELECT nspname, relname FROM pg_class v JOIN pg_namespace n ON n.oid = relnamespace
WHERE v.oid IN (SELECT tidemark_data.placeholders())
