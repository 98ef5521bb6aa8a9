-- Every version of every row, current from _tm_from up to but not including _tm_to. The parent stays
-- empty; analyzing it gives the planner statistics that a UNION ALL would not have.
CREATE TABLE {versions} ({definitions}, _tm_from int8 NOT NULL DEFAULT 0, _tm_to int8 NOT NULL DEFAULT 9223372036854775807);
CREATE TABLE {current} () INHERITS ({versions}) WITH (fillfactor = 85, vacuum_truncate = off);
CREATE TABLE {undo} () INHERITS ({versions}) WITH (vacuum_truncate = off);

CREATE TYPE {write} AS ({definitions}, _tm_from int8, _tm_to int8, _tm_kept int2[]);
CREATE FUNCTION {apply}(text[], text[], text[], text[]) RETURNS void LANGUAGE plpgsql AS {apply_body};

-- The guard does not depend on a row, so it runs even if none matches. The CASE keeps the planner from
-- guessing that the two bounds remove most rows. The empty join makes the view refuse writes.
CREATE SCHEMA IF NOT EXISTS {schema};
CREATE VIEW {view} AS
SELECT {columns} FROM {versions}, (SELECT) read_only
WHERE (SELECT tidemark.guard())
  AND (CASE WHEN _tm_from <= (SELECT lsn FROM tidemark.consistent)
             AND _tm_to > (SELECT lsn FROM tidemark.consistent) THEN 1 END) IS NOT NULL;
