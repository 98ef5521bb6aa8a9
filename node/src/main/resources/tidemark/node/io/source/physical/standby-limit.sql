-- How far the standbys in synchronized_standby_slots have confirmed the WAL; null if the slot need not wait for any.
-- A slot that is missing, logical or invalid holds everything back, as it does for a logical walsender.
SELECT min(coalesce(standby.restart_lsn, '0/0'))::text
FROM regexp_split_to_table(nullif(current_setting('synchronized_standby_slots'), ''), ',') name
LEFT JOIN pg_replication_slots standby ON standby.slot_name = lower(btrim(name, ' "'))
  AND standby.slot_type = 'physical' AND standby.invalidation_reason IS NULL
-- Our slot may have been dropped, and is then made again with failover.
WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = ? AND NOT failover)
