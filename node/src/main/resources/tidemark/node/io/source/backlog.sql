-- For the slot: where decoding has to begin, how far it may go, and how many slots the server has free. A walsender
-- sends nothing that the standbys in synchronized_standby_slots lack; decoding through SQL has to apply that limit
-- itself.
SELECT restart_lsn::text,
       least(pg_current_wal_flush_lsn(), (
         SELECT min(coalesce(standby.restart_lsn, '0/0'))
         FROM regexp_split_to_table(nullif(current_setting('synchronized_standby_slots', true), ''), ',') name
         LEFT JOIN pg_replication_slots standby ON standby.slot_name = lower(btrim(name, ' "'))))::text,
       current_setting('max_replication_slots')::int - (SELECT count(*) FROM pg_replication_slots)
FROM pg_replication_slots WHERE slot_name = ? AND restart_lsn IS NOT NULL
