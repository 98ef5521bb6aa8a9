-- The ids of quick-versions.sql with a row that a transaction may have written which the slot has yet to pass.
SELECT DISTINCT id::int4
FROM ({quick_rows}) parts,
  (SELECT age(pg_snapshot_xmax(pg_current_snapshot())::xid), age(catalog_xmin) FROM pg_replication_slots WHERE slot_name = '{name}')
    slot(newest, oldest)
WHERE age(xmin) BETWEEN newest AND oldest OR age(other_xmin) BETWEEN newest AND oldest
