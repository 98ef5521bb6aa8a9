-- The guard does not depend on a row, so it runs even if none matches. The CASE keeps the planner from
-- guessing that the two bounds remove most rows. The empty join makes the view refuse writes.
CREATE SCHEMA IF NOT EXISTS {schema};
CREATE OR REPLACE VIEW {view} AS
SELECT {columns} FROM {versions}, (SELECT) read_only
WHERE (SELECT tidemark.guard()) {shard_guard}
  AND (CASE WHEN _tm_from <= (SELECT lsn FROM tidemark.consistent)
             AND _tm_to > (SELECT lsn FROM tidemark.consistent) THEN 1 END) IS NOT NULL;
