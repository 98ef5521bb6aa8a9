-- The schema and name of each placeholder on a head, but for those that go when an LSN is published.
SELECT nspname, relname FROM pg_class v JOIN pg_namespace n ON n.oid = relnamespace
WHERE v.oid IN (SELECT tidemark_data.placeholders())
  AND v.oid NOT IN (SELECT view FROM tidemark_data.freed_names UNION ALL SELECT cover FROM tidemark_data.covers)
