-- The view that readers query. It shows the row versions that are current at the consistent LSN.
--
-- The guard does not depend on a row, so it runs even if no row matches. For its own WHERE, see cursors.sql.
-- The join with floor() makes the view refuse writes. The floor is a constant to the planner, which lets an index skip
-- versions that are long dead.
-- The EXISTS on the floor leaves no trace in a plan, but keeps this WHERE apart from the ON of a reader's LEFT JOIN. Since
-- PostgreSQL 16 the planner would merge the two, and then test the guards only for rows that match.
-- The condition with is_long_transaction() stays only in the plans of an old snapshot, or beside a cut-off. It lets the
-- undo table's index skip all other versions. Written with arrays, it does not lower the planner's row estimate much.
-- The two bounds are each in a CASE, which keeps the planner from guessing that they remove most rows, and hides them
-- from indexes. Each CASE must cost no more than at_most(), so that it is tested before any condition of a reader's.
-- So "100 / n > 1" never fails on a version that the reader cannot see.
CREATE SCHEMA IF NOT EXISTS {schema};
CREATE OR REPLACE VIEW {view} AS
SELECT {columns} FROM {versions}, tidemark.floor() _tm_floor
WHERE (SELECT {guard} WHERE NOT tidemark_data.is_cursor_planning() OR NOT EXISTS (SELECT FROM tidemark_data.check_at_start())) {others}
  AND EXISTS (SELECT WHERE _tm_to > _tm_floor)
  AND (NOT tidemark.is_long_transaction()
    OR _tm_from <= ANY ((SELECT ARRAY[tidemark.lsn()])::int8[]) AND _tm_to > ANY ((SELECT ARRAY[tidemark.lsn()])::int8[]))
  AND (CASE WHEN tidemark_data.at_most(_tm_from, (SELECT tidemark.lsn())) THEN 1 END) IS NOT NULL
  AND (CASE WHEN NOT tidemark_data.at_most(_tm_to, (SELECT tidemark.lsn())) THEN 1 END) IS NOT NULL;
