-- A head that commits in two phases through dblink. The entry of the same name in journal/bugs says why it was not kept.
-- Run it with psql as a superuser, on a scratch server with max_prepared_transactions = 2.
CREATE DATABASE shard_0;
CREATE DATABASE shard_1;
\c shard_0
CREATE TABLE accounts AS SELECT 2 * k AS id, 0 AS balance FROM generate_series(0, 499999) k;
ALTER TABLE accounts ADD PRIMARY KEY (id);
\c shard_1
CREATE TABLE accounts AS SELECT 2 * k + 1 AS id, 0 AS balance FROM generate_series(0, 499999) k;
ALTER TABLE accounts ADD PRIMARY KEY (id);
CREATE FUNCTION fail() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE disk_full; END';
CREATE CONSTRAINT TRIGGER fail AFTER UPDATE ON accounts INITIALLY DEFERRED FOR EACH ROW WHEN (new.balance = 13)
  EXECUTE FUNCTION fail();
\c postgres
CREATE EXTENSION dblink;
CREATE EXTENSION postgres_fdw;
CREATE SERVER shard_0 FOREIGN DATA WRAPPER postgres_fdw OPTIONS (dbname 'shard_0', port :'PORT');
CREATE SERVER shard_1 FOREIGN DATA WRAPPER postgres_fdw OPTIONS (dbname 'shard_1', port :'PORT');
CREATE USER MAPPING FOR PUBLIC SERVER shard_0;
CREATE USER MAPPING FOR PUBLIC SERVER shard_1;
CREATE FOREIGN TABLE on_0 (id int, balance int) SERVER shard_0 OPTIONS (table_name 'accounts');
CREATE FOREIGN TABLE on_1 (id int, balance int) SERVER shard_1 OPTIONS (table_name 'accounts');
SELECT dblink_connect('shard_' || n, 'shard_' || n) FROM generate_series(0, 1) n;

-- The shards that this transaction has written to.
CREATE TABLE written (shard text PRIMARY KEY);
CREATE FUNCTION write() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
  target text := 'shard_' || old.id % 2;
BEGIN
  INSERT INTO written VALUES (target) ON CONFLICT DO NOTHING;
  IF found THEN
    PERFORM dblink_exec(target, 'BEGIN');
  END IF;
  PERFORM dblink_exec(target, format('UPDATE accounts SET balance = %s WHERE id = %s', new.balance, old.id));
  RETURN new;
END $$;

CREATE FUNCTION commit_all() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  BEGIN
    PERFORM dblink_exec(shard, format('PREPARE TRANSACTION %L', shard)) FROM written;
  EXCEPTION WHEN OTHERS THEN
    PERFORM dblink_exec(shard, format('ROLLBACK PREPARED %L', shard), false) FROM written;
    RAISE;
  END;
  PERFORM dblink_exec(shard, format('COMMIT PREPARED %L', shard)) FROM written;
  DELETE FROM written;
  RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER commit_all AFTER INSERT ON written INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION commit_all();

CREATE VIEW read_by_fdw AS TABLE on_0 UNION ALL TABLE on_1;
CREATE VIEW read_by_dblink AS
  SELECT t.* FROM generate_series(0, 1) n, dblink('shard_' || n, 'TABLE accounts') t(id int, balance int);
CREATE TRIGGER write INSTEAD OF UPDATE ON read_by_fdw FOR EACH ROW EXECUTE FUNCTION write();
CREATE TRIGGER write INSTEAD OF UPDATE ON read_by_dblink FOR EACH ROW EXECUTE FUNCTION write();

\echo One shard fails as it commits. Both balances should be 0.
UPDATE read_by_fdw SET balance = 13 WHERE id IN (0, 1);
SELECT * FROM read_by_fdw WHERE id IN (0, 1);

\echo Two deposits in one transaction. The balance should be 2.
\timing on
BEGIN;
UPDATE read_by_fdw SET balance = balance + 1 WHERE id = 2;
UPDATE read_by_fdw SET balance = balance + 1 WHERE id = 2;
COMMIT;
SELECT * FROM read_by_fdw WHERE id = 2;

\echo The same, read through dblink.
BEGIN;
UPDATE read_by_dblink SET balance = balance + 1 WHERE id = 4;
UPDATE read_by_dblink SET balance = balance + 1 WHERE id = 4;
COMMIT;
SELECT * FROM read_by_fdw WHERE id = 4;

\echo A deposit that is rolled back, and then another. The balance of account 6 should be 0.
\timing off
BEGIN;
UPDATE read_by_fdw SET balance = 100 WHERE id = 6;
ROLLBACK;
UPDATE read_by_fdw SET balance = 1 WHERE id = 8;
SELECT * FROM read_by_fdw WHERE id = 6;
