-- As apply.sql, for a table without a key. It has no updates, and each delete takes exactly one of the
-- stored rows that are spelled like it. Deletes that are alike share a probe, or they would all take the same.
DECLARE
  _tm_done int8;
BEGIN
  IF $1 IS NOT NULL THEN
    INSERT INTO {undo} ({columns}, _tm_from, _tm_to) SELECT {n_columns}, n._tm_from, n._tm_to FROM unnest($1::{write}[]) n;
  END IF;

  IF $2 IS NOT NULL THEN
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
    {keep}
    IF _tm_done <> cardinality($2) THEN
      PERFORM tidemark_data.missing({name}, cardinality($2) - _tm_done);
    END IF;
  END IF;

  IF $4 IS NOT NULL THEN
    INSERT INTO {current} ({columns}, _tm_from) SELECT {n_columns}, n._tm_from FROM unnest($4::{write}[]) n;
  END IF;
END
