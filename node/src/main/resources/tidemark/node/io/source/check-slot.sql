-- Warnings about the slot, the most urgent first.
WITH ours AS (SELECT * FROM pg_replication_slots WHERE slot_name = ?)
SELECT 'Tidemark''s event trigger is disabled on the source',
  'Schema changes are noticed only some seconds later, by comparing the catalogs. '
  'Until then their tables can read wrongly.',
  format('Run: ALTER EVENT TRIGGER %I ENABLE ALWAYS;', evtname)
FROM ours JOIN pg_event_trigger ON evtname ^@ (slot_name || '_') WHERE evtenabled <> 'A'
UNION ALL
-- The source sends a failover slot nothing that these standbys have not confirmed.
SELECT 'the source is holding its WAL back for a standby',
  format(
    'Slot %s is in synchronized_standby_slots, and %s.', name,
    CASE WHEN s.slot_name IS NULL THEN 'does not exist' ELSE 'its standby is not connected' END),
  'Start that standby, or remove its slot from synchronized_standby_slots.'
FROM ours, regexp_split_to_table(current_setting('synchronized_standby_slots', true), '[ ,"]+') name
LEFT JOIN pg_replication_slots s ON s.slot_name = lower(name)
WHERE to_jsonb(ours) ->> 'failover' = 'true' AND name <> '' AND s.active IS NOT TRUE
UNION ALL
-- Half of the WAL that the source is willing to keep for the slot is used up.
SELECT 'the source may soon remove WAL that the replica still needs',
  format('Slot %s holds %s; max_slot_wal_keep_size is %s.', slot_name, pg_size_pretty(held), pg_size_pretty(most)),
  'Remove what "tidemark status" is waiting for, or raise max_slot_wal_keep_size.'
FROM ours,
  LATERAL (
    SELECT pg_current_wal_lsn() - restart_lsn, pg_size_bytes(current_setting('max_slot_wal_keep_size'))) s(held, most)
WHERE most >= 0 AND held > most / 2
