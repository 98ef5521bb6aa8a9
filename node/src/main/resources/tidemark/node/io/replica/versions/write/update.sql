-- Replaces the rows with these keys, and puts their old versions into undo. It finds them as delete.sql does.
WITH gone AS (
  UPDATE {current} t SET {assignments}_tm_from = n._tm_from FROM {rows} n
  WHERE t.ctid = (SELECT s.ctid FROM {current} s WHERE {newest_of_key} LIMIT 1)
  RETURNING {old_columns}, n._tm_to)
INSERT INTO {undo} ({undo_columns}, _tm_to) SELECT * FROM gone
