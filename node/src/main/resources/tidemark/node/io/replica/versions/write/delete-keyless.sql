-- Like delete.sql, for a table without a key. Each delete removes exactly one of the stored rows that have the same
-- text. Identical deletes share one index probe, because otherwise they would all pick the same row.
WITH alike AS (
  SELECT {n_digest} AS digest, {n_text} AS spelled, array_agg(n._tm_to) AS ends
  FROM {rows} n GROUP BY 1, 2
), gone AS (
  DELETE FROM {current} t
  USING alike, LATERAL (
    SELECT tid, row_number() OVER () AS nth FROM (
      SELECT s.ctid AS tid FROM {current} s
      WHERE {s_digest} = alike.digest AND {s_text} = alike.spelled
      LIMIT cardinality(alike.ends)) enough) b
  WHERE t.ctid = b.tid
  RETURNING {t_columns}, alike.ends[b.nth] AS _tm_to)
INSERT INTO {undo} ({undo_columns}, _tm_to) SELECT * FROM gone
