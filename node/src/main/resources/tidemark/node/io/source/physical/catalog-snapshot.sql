-- Reads the catalogs in one snapshot, and holds no lock on a user's table. The results are held in cursors that outlive
-- the transaction, so its locks on the catalogs are released without waiting for the client, even one that is paused or
-- cut off.
BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY;
-- Far below deadlock_timeout, so that a user's statement is never the one that is canceled.
SET LOCAL lock_timeout = '100ms';
-- Before the snapshot is taken, so that it sees every rewrite of a catalog that has begun.
LOCK {catalogs} IN ACCESS SHARE MODE;

DECLARE catalog_server CURSOR WITH HOLD FOR
SELECT current_setting('server_version_num')::int / 10000 AS major_version, (pg_control_system()).system_identifier,
       oid::int4 AS database, dattablespace::int4, (pg_control_init()).bytes_per_wal_segment,
       pg_snapshot_xmax(pg_current_snapshot())::text::int8 AS xmax,
       ARRAY(SELECT pg_snapshot_xip(pg_current_snapshot())::text::int8) AS in_progress,
       pg_current_wal_insert_lsn() AS read_at
FROM pg_database WHERE datname = current_database();

DECLARE catalog_files CURSOR WITH HOLD FOR
SELECT oid::int4, reltablespace::int4, pg_relation_filenode(oid)::int4
FROM pg_class WHERE oid = ANY (string_to_array('{catalogs}', ', ')::regclass[]);

{row_cursors}

COMMIT
