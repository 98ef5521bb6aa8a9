-- Moves the rows with these keys to undo. LATERAL with LIMIT leaves the planner one plan, a probe of the key's index
-- for each row, whatever it believes about a table that was empty a second ago.
WITH gone AS (
  DELETE FROM {current} t
  USING {rows} n, LATERAL (SELECT s.ctid AS _tm_tid FROM {current} s WHERE {newest_of_key} LIMIT 1) b
  WHERE t.ctid = b._tm_tid
  RETURNING {t_columns}, n._tm_to)
INSERT INTO {undo} ({undo_columns}, _tm_to) SELECT * FROM gone
