-- Can an ordinary role count the catalog rows that it no longer sees? A slot's catalog_xmin keeps them, and the
-- statistics count each index entry that a scan returns. Run it with psql as a superuser, on 17 or later.
CREATE ROLE looker; GRANT CREATE ON SCHEMA public TO looker;
CREATE FUNCTION unseen(index regclass, query text) RETURNS int8 LANGUAGE plpgsql
  SET enable_seqscan = off SET enable_bitmapscan = off SET enable_indexonlyscan = off AS $$
DECLARE before int8; seen int8;
BEGIN
  FOR pass IN 1..2 LOOP -- The first marks the entries that nobody needs, such as those of a rollback.
    before := pg_stat_get_xact_tuples_returned(index);
    EXECUTE query INTO seen;
  END LOOP;
  RETURN pg_stat_get_xact_tuples_returned(index) - before - seen;
END $$;
CREATE TABLE p (id int) PARTITION BY LIST (id); CREATE TABLE one PARTITION OF p FOR VALUES IN (1);
CREATE TABLE t (k int); CREATE TYPE state AS ENUM ('open');
CREATE VIEW traces AS SELECT
  unseen('pg_inherits_parent_index', 'SELECT count(*) FROM pg_inherits WHERE inhparent = ' || 'p'::regclass::oid) AS children,
  unseen('pg_attribute_relid_attnum_index', 'SELECT count(*) FROM pg_attribute WHERE attrelid = ' || 't'::regclass::oid) AS columns;
GRANT SELECT ON traces TO looker;
SELECT FROM pg_create_logical_replication_slot('s', 'pgoutput');
\set look 'SET ROLE looker; TABLE traces; RESET ROLE;'
\echo at first
:look
\echo a partition is rolled back
BEGIN; CREATE TABLE two PARTITION OF p FOR VALUES IN (2); ROLLBACK;
:look
\echo a partition comes and goes without triggers, and the catalog is vacuumed
SET event_triggers = off; CREATE TABLE two PARTITION OF p FOR VALUES IN (2); DROP TABLE two; RESET event_triggers; VACUUM pg_inherits;
:look
\echo one is dropped with triggers, and the slot is advanced beyond that
DROP TABLE one; SELECT FROM pg_replication_slot_advance('s', pg_current_wal_lsn());
:look
\echo the type of a column is changed, and changed back
SET event_triggers = off; ALTER TABLE t ALTER k TYPE int8; ALTER TABLE t ALTER k TYPE int; RESET event_triggers;
:look
\echo VACUUM FULL of the catalog
VACUUM FULL pg_inherits;
:look
