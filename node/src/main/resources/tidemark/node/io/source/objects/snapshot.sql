-- The JSON of a TransactionSnapshot.
json_build_object('transaction', {transaction}, 'xmax', pg_snapshot_xmax(pg_current_snapshot())::text::int8,
  'in_progress', ARRAY(SELECT pg_snapshot_xip(pg_current_snapshot())::text::int8))
