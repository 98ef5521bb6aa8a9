-- The ids of quick-versions.sql with a row that a transaction may have written which the slot has yet to pass.
SELECT DISTINCT id::int4
FROM ({quick_rows}) parts, (SELECT age(catalog_xmin) FROM pg_replication_slots WHERE slot_name = '{name}') slot(horizon)
WHERE age(xmin) BETWEEN -100000000 AND horizon OR age(other_xmin) BETWEEN -100000000 AND horizon
