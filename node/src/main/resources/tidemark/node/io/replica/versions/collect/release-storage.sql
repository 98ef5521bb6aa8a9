-- Lets go of the storage that no cut-off needs, and of the largest retired storage that does not fit into so many bytes.
WITH retired AS (
  SELECT storage, sum(bytes) OVER (ORDER BY bytes, storage) AS with_the_smaller
  FROM (SELECT DISTINCT storage FROM tidemark_data.kept_storage) kept JOIN pg_class c ON c.oid = storage,
    LATERAL (SELECT sum(pg_total_relation_size(inhrelid)) FROM pg_inherits WHERE inhparent = c.oid) size(bytes)
  WHERE relnamespace <> 'tidemark_data'::regnamespace
), released AS (
  DELETE FROM tidemark_data.kept_storage
  WHERE lsn NOT IN (SELECT lsn FROM tidemark_data.cutoff WHERE lost IS NULL)
    OR storage IN (SELECT storage FROM retired WHERE with_the_smaller > ?)
  RETURNING 1)
UPDATE tidemark_data.shard SET sweep_is_due = true WHERE EXISTS (TABLE released)
