-- As save-undo.sql, but hands the versions of at most $5 bytes to the caller (see BulkUndo). The stored size comes
-- first, since reading it fetches no TOASTed value.
, spelled AS MATERIALIZED (
  SELECT g.*, CASE WHEN {stored_size} <= $5 THEN ROW(g.*)::text END AS _tm_text FROM gone g
), kept AS (
  INSERT INTO {undo} ({undo_columns}, _tm_to)
  SELECT {g_columns}, g._tm_to FROM spelled g WHERE (octet_length(g._tm_text) <= $5) IS NOT TRUE)
SELECT count(*), concat(_tm_rows, string_agg(g._tm_text, '') FILTER (WHERE octet_length(g._tm_text) <= $5))
INTO _tm_done, _tm_rows FROM spelled g;
_tm_copy := {copy};
