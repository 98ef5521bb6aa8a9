-- A Revocation: it takes the keys, and the tags as a multirange. Mostly it finds nothing, at two probes for each key.
WITH n AS MATERIALIZED (SELECT * FROM {rows} n), revoked AS MATERIALIZED (SELECT ?::int8multirange)
SELECT tidemark_data.revoke_rows('{current}', '{undo}',
  ARRAY(
    SELECT b._tm_tid FROM n, LATERAL (SELECT s.ctid AS _tm_tid, s._tm_from FROM {current} s WHERE {newest_of_key} LIMIT 1) b
    WHERE -b._tm_from <@ (TABLE revoked)),
  ARRAY(
    SELECT b._tm_tid
    FROM n, LATERAL (SELECT s.ctid AS _tm_tid, s._tm_to FROM {undo} s WHERE {same_key} AND s._tm_to >= 4611686018427387904 OFFSET 0) b
    WHERE b._tm_to <@ (TABLE revoked)),
  (TABLE revoked))
