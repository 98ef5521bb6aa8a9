-- As update.sql, for a server that has no RETURNING OLD.
WITH gone AS (
  UPDATE {current} t SET {assignments}_tm_from = n._tm_from
  FROM {rows} n, LATERAL (SELECT s.ctid AS _tm_tid, s.* FROM {current} s WHERE {newest_of_key} LIMIT 1) b
  WHERE t.ctid = b._tm_tid
  RETURNING {b_columns}, n._tm_to)
INSERT INTO {undo} ({undo_columns}, _tm_to) SELECT * FROM gone
