-- As delete.sql, for a table without a key. Each delete takes exactly one of the stored rows that are
-- spelled like it. Deletes that are alike share a probe, or they would all take the same.
WITH alike AS (
  SELECT tidemark_data.digest(ROW({n_columns})) AS digest, ROW({n_columns})::text COLLATE "C" AS spelled, array_agg(n._tm_to) AS ends
  FROM unnest($2::{write}[]) n GROUP BY 1, 2
), gone AS (
  DELETE FROM {current} t
  USING alike, LATERAL (
    SELECT tid, row_number() OVER () AS nth FROM (
      SELECT s.ctid AS tid FROM {current} s
      WHERE tidemark_data.digest(ROW({s_columns})) = alike.digest AND ROW({s_columns})::text COLLATE "C" = alike.spelled
      LIMIT cardinality(alike.ends)) enough) b
  WHERE t.ctid = b.tid
  RETURNING {t_columns}, t._tm_from, alike.ends[b.nth] AS _tm_to)
