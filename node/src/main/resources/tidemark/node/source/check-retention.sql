-- Warns when half of the log that the source is willing to keep for the slot is used up.
SELECT 'the source may soon drop the log that the replica still needs',
       format('Slot %s holds %s; max_slot_wal_keep_size is %s.', slot_name, pg_size_pretty(held), pg_size_pretty(most)),
       'Remove what "tidemark status" is waiting for, or raise max_slot_wal_keep_size.'
FROM pg_replication_slots,
     LATERAL (SELECT pg_current_wal_lsn() - restart_lsn, pg_size_bytes(current_setting('max_slot_wal_keep_size'))) s(held, most)
WHERE slot_name = ? AND most >= 0 AND held > most / 2
