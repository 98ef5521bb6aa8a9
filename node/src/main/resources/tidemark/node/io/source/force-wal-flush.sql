-- Returns where the log ends now. If it has not been flushed to the parameter, where it ended before, commits something.
SELECT pg_current_wal_insert_lsn()::text,
       CASE WHEN pg_current_wal_flush_lsn() < ?::pg_lsn
            THEN set_config('synchronous_commit', 'local', true) || pg_logical_emit_message(true, 'tidemark', '') END
