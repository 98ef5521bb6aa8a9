-- Returns the current WAL insert position. The parameter is the result of the previous call. If the WAL has not been
-- flushed that far, this commits an empty logical message, which forces a flush.
SELECT pg_current_wal_insert_lsn()::text,
       CASE WHEN pg_current_wal_flush_lsn() < ?::pg_lsn
            THEN set_config('synchronous_commit', 'local', true) || pg_logical_emit_message(true, 'tidemark', '') END
