-- The guard does not depend on a row, so it runs even if none matches. A CASE keeps the planner from
-- guessing that the two bounds remove most rows, and hides them from indexes; so the floor, a constant
-- to the planner, leads past the versions that are long dead. The join makes the view refuse writes.
-- Only an old snapshot's plans keep the next condition, by which undo's index passes over the versions
-- that are too new. As an array, the planner takes it to remove almost nothing.
-- Each CASE must cost no more than one operator: PostgreSQL tests the cheapest conditions first, and ours before
-- a reader's of equal cost. So "100 / n > 1" never fails on a version that the reader cannot see.
-- The EXISTS leaves no trace in a plan, but keeps this WHERE apart from the ON of a reader's LEFT JOIN. Since 16
-- the planner would merge the two, and then test the guards only for rows that match.
CREATE SCHEMA IF NOT EXISTS {schema};
CREATE OR REPLACE VIEW {view} AS
SELECT {columns} FROM {versions}, tidemark.floor() _tm_floor
WHERE (SELECT tidemark.guard(_tm_floor)) {shard_guard}
  AND EXISTS (SELECT WHERE _tm_to > _tm_floor)
  AND (NOT tidemark.is_long_transaction() OR _tm_from <= ANY ((SELECT ARRAY[tidemark.lsn()])::int8[]))
  AND (CASE WHEN _tm_from <= (SELECT tidemark.lsn()) THEN 1 END) IS NOT NULL
  AND (CASE WHEN _tm_to > (SELECT tidemark.lsn()) THEN 1 END) IS NOT NULL;
