-- Like schema-changes.sql, for the rarer kinds of tables and types. An "either" step needs a resync only on some
-- PostgreSQL releases, and a "follow alone" step runs outside a transaction block.
CREATE TABLE calc (k int PRIMARY KEY, a int, twice int GENERATED ALWAYS AS (a * 2) STORED, b int);
INSERT INTO calc (k, a, b) SELECT k, k, k FROM generate_series(1, 20) k;
CREATE TABLE calc2 (LIKE calc INCLUDING ALL); INSERT INTO calc2 (k, a, b) SELECT k, a, b FROM calc;
CREATE PROCEDURE from_18(statements text) LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('server_version_num')::int >= 180000 THEN
    EXECUTE statements;
  END IF;
END $$;
CREATE TABLE lazy (k int PRIMARY KEY, a int); INSERT INTO lazy VALUES (1, 1), (2, 2);
CALL from_18('ALTER TABLE lazy ADD v int GENERATED ALWAYS AS (a + 1), ADD z int');
CREATE TABLE mother (k int, v text); CREATE TABLE child (extra int) INHERITS (mother); CREATE TABLE stranger (v text, k int PRIMARY KEY);
INSERT INTO mother VALUES (1, 'm'); INSERT INTO child VALUES (2, 'c', 2); INSERT INTO stranger VALUES ('s', 3);
CREATE TABLE root (a int, b int) PARTITION BY LIST (a);
CREATE TABLE rest PARTITION OF root DEFAULT;
CREATE TABLE branch PARTITION OF root FOR VALUES IN (1) PARTITION BY LIST (b);
CREATE TABLE leaf PARTITION OF branch DEFAULT;
INSERT INTO root VALUES (1, 1), (2, 2), (3, 3), (3, 3);
CREATE TABLE weeks (w int PRIMARY KEY) PARTITION BY RANGE (w);
CREATE TABLE week_1 PARTITION OF weeks FOR VALUES FROM (1) TO (2); CREATE TABLE week_2 PARTITION OF weeks FOR VALUES FROM (2) TO (3);
INSERT INTO weeks VALUES (1), (2);
CREATE DOMAIN code AS text; CREATE TYPE span AS RANGE (subtype = float8); CREATE EXTENSION ltree;
CREATE TABLE typed (k code PRIMARY KEY, s span, m span_multirange); INSERT INTO typed VALUES ('a', '[1,2)', '{[1,2)}');
CREATE TABLE paths (p ltree PRIMARY KEY, others ltree[]); INSERT INTO paths VALUES ('a.b', '{c}');
CREATE TYPE shape AS (k int, v text); CREATE TABLE shaped OF shape; INSERT INTO shaped VALUES (1, 'v');
CREATE TABLE picky (a int NOT NULL, b int NOT NULL, at timestamp, t text); CREATE UNIQUE INDEX by_a ON picky (a); CREATE UNIQUE INDEX by_b ON picky (b);
ALTER TABLE picky REPLICA IDENTITY USING INDEX by_a; INSERT INTO picky VALUES (1, 2, '2020-01-02', 't '), (2, 1, NULL, NULL);
CREATE TABLE bag (n numeric(4, 1), large text); INSERT INTO bag VALUES (1, repeat('x"', 1100000)), (1, 'small'), (1, 'small');
CREATE SCHEMA other; CREATE TABLE other."Fleeting" (k int PRIMARY KEY); CREATE TABLE "Fleeting" (k int); INSERT INTO "Fleeting" VALUES (1)
-- follow: other columns change beside a generated one
ALTER TABLE calc ADD c int DEFAULT 1; ALTER TABLE calc RENAME b TO bb; UPDATE calc SET a = a + 1 WHERE k < 5
-- follow: and are dropped
ALTER TABLE calc DROP bb; UPDATE calc SET a = a + 1 WHERE k < 9; DELETE FROM calc WHERE k = 20
-- either: what it is worked out from is renamed, and so is it
ALTER TABLE calc RENAME a TO aa; ALTER TABLE calc RENAME twice TO doubled; UPDATE calc SET aa = 0 WHERE k < 3
-- resync: it gets another expression, and then none
CALL from_18('ALTER TABLE calc2 ALTER twice SET EXPRESSION AS (a * 3)'); ALTER TABLE calc2 ALTER twice DROP EXPRESSION; UPDATE calc2 SET a = 0 WHERE k < 3
-- either: it goes with what it is worked out from
ALTER TABLE calc DROP aa CASCADE; UPDATE calc SET c = 2
-- follow: virtual columns come and change
CALL from_18('ALTER TABLE lazy ADD w text GENERATED ALWAYS AS (''#'' || a), ALTER v SET EXPRESSION AS (a + 2); ALTER TABLE lazy RENAME a TO b');
UPDATE lazy SET k = k + 10
-- either: rows are written while the table is unpublished for such a change
CREATE FUNCTION write_rows() RETURNS int LANGUAGE plpgsql AS 'BEGIN UPDATE lazy SET b = b + 1; RETURN 1; END';
CREATE FUNCTION write_rows_once() RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN write_rows(); END';
CALL from_18('ALTER TABLE lazy ADD y int DEFAULT write_rows_once(), ALTER v SET EXPRESSION AS (b + 3); ALTER TABLE lazy ALTER y DROP DEFAULT')
-- follow: and go, with what they are worked out from
CALL from_18('ALTER TABLE lazy ALTER v TYPE int8; ALTER TABLE lazy DROP b CASCADE'); UPDATE lazy SET k = k + 10
-- follow: a table is adopted, and columns change through the parent
ALTER TABLE stranger INHERIT mother; ALTER TABLE mother ADD n int DEFAULT 5; ALTER TABLE mother RENAME v TO w; UPDATE mother SET n = k
-- follow: the parent alone loses a column
ALTER TABLE ONLY mother DROP w; UPDATE mother SET k = k + 1
-- follow: its children leave
ALTER TABLE child NO INHERIT mother; UPDATE mother SET k = k + 1; DROP TABLE IF EXISTS stranger
-- follow: and it changes when it has none
ALTER TABLE mother ADD late int DEFAULT 1; ALTER TABLE mother RENAME TO lonely; UPDATE lonely SET k = 0
-- follow: rows leave the default partition for a new one
CREATE TABLE three (b int, a int); WITH moved AS (DELETE FROM rest WHERE a = 3 RETURNING b, a) INSERT INTO three TABLE moved;
ALTER TABLE root ATTACH PARTITION three FOR VALUES IN (3); UPDATE root SET b = b + 1
-- follow: a branch is detached
ALTER TABLE root DETACH PARTITION branch; UPDATE branch SET b = 7
-- follow: and attached
ALTER TABLE root DETACH PARTITION rest; CREATE TABLE top (a int, b int) PARTITION BY LIST (a); ALTER TABLE top ATTACH PARTITION branch FOR VALUES IN (1)
-- follow: a branch is dropped, and a root
DROP TABLE branch; DROP TABLE root
-- follow alone: a partition is detached concurrently
ALTER TABLE weeks DETACH PARTITION week_1 CONCURRENTLY
-- follow: a domain's constraints change
ALTER DOMAIN code SET NOT NULL; ALTER DOMAIN code ADD CHECK (VALUE <> ''); ALTER DOMAIN code SET DEFAULT 'x'; UPDATE typed SET k = 'b'
-- resync: a key's domain is renamed
ALTER DOMAIN code RENAME TO token; UPDATE typed SET k = 'c'
-- resync: a range is renamed
ALTER TYPE span RENAME TO stretch; UPDATE typed SET s = '[3,4)'
-- resync: its multirange is renamed
ALTER TYPE span_multirange RENAME TO stretches; UPDATE typed SET m = '{}'
-- resync: a range whose multirange no one uses is moved
CREATE TYPE gap AS RANGE (subtype = int2); ALTER TABLE typed ADD g gap DEFAULT '[1,2)'; ALTER TYPE gap SET SCHEMA other
-- follow: an extension comes with its type
CREATE EXTENSION citext; ALTER TABLE paths ADD name citext DEFAULT 'Aa'; CREATE TABLE names (k citext PRIMARY KEY); INSERT INTO names VALUES ('A'); UPDATE names SET k = 'a'
-- resync: an extension moves
CREATE SCHEMA extensions; ALTER EXTENSION ltree SET SCHEMA extensions; UPDATE paths SET p = 'x'
-- resync: its schema is renamed
CREATE SCHEMA addons; CREATE EXTENSION hstore SCHEMA addons; CREATE TABLE maps (h addons.hstore PRIMARY KEY); INSERT INTO maps VALUES ('a=>1');
ALTER SCHEMA addons RENAME TO plugins; UPDATE maps SET h = 'b=>2'
-- follow: an extension goes, and comes back elsewhere
CREATE EXTENSION seg; ALTER TABLE paths ADD s seg; DROP EXTENSION seg CASCADE; CREATE EXTENSION seg SCHEMA other; ALTER TABLE paths ADD s other.seg DEFAULT '1'
-- follow: a typed table changes with its type
ALTER TYPE shape ADD ATTRIBUTE n int CASCADE; ALTER TYPE shape RENAME ATTRIBUTE v TO w CASCADE; UPDATE shaped SET n = 1
-- follow: types change without a rewrite
SET LOCAL TimeZone = UTC; ALTER TABLE picky ALTER at TYPE timestamptz, ALTER t TYPE bpchar COLLATE "POSIX"; UPDATE picky SET a = a + 10
-- resync: another index identifies the rows
ALTER TABLE picky REPLICA IDENTITY USING INDEX by_b; UPDATE picky SET b = b + 10
-- resync: that index is dropped
DROP INDEX by_b; UPDATE picky SET b = 0
-- follow: a deferrable key comes to a keyless table
DROP INDEX by_a; ALTER TABLE picky ADD PRIMARY KEY (a) DEFERRABLE; UPDATE picky SET a = 23 - a
-- follow: old keyless rows are found after a column was widened and another added
ALTER TABLE bag ALTER n TYPE numeric(8, 1); ALTER TABLE bag ADD c char(3) DEFAULT 'a'; UPDATE bag SET n = n + 1
-- resync: large values are resynced, and change meanwhile
ALTER TABLE bag ALTER n TYPE int USING 7; UPDATE bag SET n = 8; INSERT INTO bag SELECT 9, E'\t\\水' || large || large FROM bag
-- follow: a column of a table's row type comes and goes
CREATE TABLE audit (k int); ALTER TABLE audit ADD was weeks; INSERT INTO audit VALUES (1, ROW(1)); DROP TABLE audit
-- follow: a table has no columns for a while
CREATE TABLE blank (); INSERT INTO blank DEFAULT VALUES; ALTER TABLE blank ADD v int DEFAULT 1; UPDATE blank SET v = 2
-- follow: a table stops being logged, and its namesake does not
SET LOCAL search_path = other, public; ALTER TABLE ONLY "Fleeting" SET UNLOGGED; UPDATE public."Fleeting" SET k = 2; DROP TABLE other."Fleeting"
-- resync: one stops and starts again, out of sight
DO $$ BEGIN EXECUTE format('alter table %s set unlogged', '"Fleeting"'); END $$; UPDATE "Fleeting" SET k = 3; ALTER TABLE "Fleeting" SET LOGGED
