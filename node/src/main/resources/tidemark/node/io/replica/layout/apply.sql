-- The body of a table's apply function. The arguments are the four lists of a TableWrites record, as text: passing
-- (versions that were both written and replaced within the batch), deleted, updated and inserted. A list is null if it
-- is empty, as the third always is without a key. Each list of columns ends in _tm_from, so that it is not empty for a
-- table without columns. LATERAL with LIMIT leaves the planner one plan, a probe of the key's index for each row,
-- whatever it believes about a table that was empty a second ago.
DECLARE
  _tm_done int8;
BEGIN
  IF $1 IS NOT NULL THEN
    INSERT INTO {undo} ({columns}, _tm_to) SELECT {passing_values}, n._tm_to FROM unnest($1::{write}[]) n;
  END IF;

  IF $2 IS NOT NULL THEN
    {delete}
    {save_undo}
    IF _tm_done <> cardinality($2) THEN
      PERFORM tidemark_data.raise_missing_rows({name}, cardinality($2) - _tm_done);
    END IF;
  END IF;

  IF $3 IS NOT NULL THEN
    WITH gone AS (
      UPDATE {current} t SET {assignments}_tm_from = n._tm_from
      FROM unnest($3::{write}[]) n,
        LATERAL (SELECT s.ctid AS _tm_tid, s.* FROM {current} s WHERE {newest_of_key} LIMIT 1) b
      WHERE t.ctid = b._tm_tid
      RETURNING {b_columns}, n._tm_to
    ) {save_undo}
      IF _tm_done <> cardinality($3) THEN
      PERFORM tidemark_data.raise_missing_rows({name}, cardinality($3) - _tm_done);
    END IF;
  END IF;

  IF $4 IS NOT NULL THEN
    INSERT INTO {current} ({columns}) SELECT {n_columns} FROM unnest($4::{write}[]) n;
  END IF;
END
