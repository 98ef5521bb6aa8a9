-- Like revoke.sql, for a table without a key, into which rows are only inserted early.
WITH n AS MATERIALIZED (SELECT * FROM {rows} n), revoked AS MATERIALIZED (SELECT ?::int8multirange)
SELECT tidemark_data.revoke_rows('{current}', '{undo}',
  ARRAY(
    SELECT b._tm_tid FROM n, LATERAL (SELECT s.ctid AS _tm_tid, s._tm_from FROM {current} s WHERE {same_key} OFFSET 0) b
    WHERE -b._tm_from <@ (TABLE revoked)),
  NULL, (TABLE revoked))
