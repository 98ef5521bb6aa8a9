-- Moves the rows with these keys to undo. The subquery leaves the planner one plan, a probe of the key's index for each
-- row, whatever it believes about a table that was empty a second ago.
WITH gone AS (
  DELETE FROM {current} t USING {rows} n
  WHERE t.ctid = (SELECT s.ctid FROM {current} s WHERE {newest_of_key} LIMIT 1)
  RETURNING {t_columns}, n._tm_to)
INSERT INTO {undo} ({undo_columns}, _tm_to) SELECT * FROM gone
