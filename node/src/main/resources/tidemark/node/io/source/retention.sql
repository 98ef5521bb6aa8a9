-- The WAL flush position, the bytes of WAL retained by the slots whose names start with the parameter, and
-- max_slot_wal_keep_size in bytes. Then whether all WAL is flushed, but for the header of a page.
SELECT pg_current_wal_flush_lsn()::text,
       (SELECT max(pg_current_wal_lsn() - restart_lsn)::int8 FROM pg_replication_slots
        WHERE database = current_database() AND starts_with(slot_name, ?)),
       nullif(pg_size_bytes(current_setting('max_slot_wal_keep_size')), -1),
       pg_current_wal_insert_lsn() - pg_current_wal_flush_lsn() <= 40
