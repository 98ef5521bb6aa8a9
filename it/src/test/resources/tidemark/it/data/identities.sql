CREATE TYPE size AS ENUM ('1', '2', '3', '4', '5');
CREATE DOMAIN some_size AS size NOT NULL;
CREATE DOMAIN that_size AS some_size;
CREATE TABLE by_enum_domain (k that_size PRIMARY KEY, v int);
CREATE TABLE deferred (k int PRIMARY KEY DEFERRABLE INITIALLY DEFERRED, v int);
CREATE TABLE nothing (k int PRIMARY KEY, v int);
ALTER TABLE nothing REPLICA IDENTITY NOTHING;
CREATE TABLE nothing_keyless (k int, v int);
ALTER TABLE nothing_keyless REPLICA IDENTITY NOTHING;
CREATE TABLE whole (k int PRIMARY KEY, v int, j json DEFAULT '{}');
ALTER TABLE whole REPLICA IDENTITY FULL;
CREATE TABLE indexed (v int, k int NOT NULL CONSTRAINT indexed_by UNIQUE);
ALTER TABLE indexed REPLICA IDENTITY USING INDEX indexed_by;
CREATE TABLE index_gone (k int NOT NULL, v int);
CREATE UNIQUE INDEX gone ON index_gone (k);
ALTER TABLE index_gone REPLICA IDENTITY USING INDEX gone;
DROP INDEX gone;
CREATE PROCEDURE in_each(statement text) LANGUAGE plpgsql AS $$
DECLARE
  name text;
BEGIN
  FOR name IN SELECT tablename FROM pg_tables WHERE schemaname = current_schema LOOP
    EXECUTE format(statement, name);
  END LOOP;
END $$;
CALL in_each($$INSERT INTO %I (k, v) VALUES ('1', 1), ('2', 2)$$);

-- then rows are inserted, updated and deleted
CALL in_each($$INSERT INTO %I (k, v) VALUES ('3', 3), ('4', 4)$$);
CALL in_each($$UPDATE %I SET v = 10 * v WHERE v < 4$$);
CALL in_each($$DELETE FROM %I WHERE v = 20$$);

-- then keys change
CALL in_each($$UPDATE %I SET k = '5' WHERE v = 10$$);
CALL in_each($$UPDATE %I SET k = '1' WHERE v = 30$$);

-- then a deferrable key is held by several rows for a while
UPDATE deferred SET k = 1;
UPDATE deferred SET k = v;
UPDATE deferred SET k = 34 - k;
