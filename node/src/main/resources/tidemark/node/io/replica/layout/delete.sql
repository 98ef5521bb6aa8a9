-- Begins a statement of apply.sql: deletes the rows with the keys in $2, and returns their versions as "gone".
WITH gone AS (
  DELETE FROM {current} t
  USING unnest($2::{write}[]) n, LATERAL (SELECT s.ctid AS _tm_tid FROM {current} s WHERE {newest_of_key} LIMIT 1) b
  WHERE t.ctid = b._tm_tid
  RETURNING {t_columns}, n._tm_to)
