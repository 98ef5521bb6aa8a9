-- Does for the relations that are not among the given ones what an installation does for all of its own at once.
SELECT concat(
  format('SELECT tidemark.make_private(%L);', c.oid::regclass),
  CASE WHEN relkind = 'r' AND to_regclass('tidemark_data.setup') IS NOT NULL
      AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = c.oid AND conname = '_tm_restore')
    THEN format('SELECT tidemark_data.refuse_restores(%L);', c.oid::regclass) END)
FROM pg_class c
WHERE relnamespace IN ('tidemark'::regnamespace, 'tidemark_data'::regnamespace) AND relkind IN ('r', 'v', 'm', 'S', 'f')
  AND c.oid <> ALL (?::text::oid[])
