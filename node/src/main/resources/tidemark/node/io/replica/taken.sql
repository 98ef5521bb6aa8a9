-- A commit's first schema change is made before any channel passes its barrier. The LSN just below such a commit stands
-- for it.
SELECT greatest(
  max(applied_lsn), max(resolved_lsn),
  (SELECT greatest(lsn, durable_lsn) FROM tidemark.consistent), (SELECT max(lsn) - 1 FROM tidemark_data.catalog))
FROM tidemark_data.channel WHERE channel >= 0 HAVING max(ordinal) = 0
