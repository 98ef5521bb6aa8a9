-- Each step begins with a comment. A "follow" step must be replicated without a resync, and a "resync" step with one.
CREATE TYPE mood AS ENUM ('good', 'bad');
CREATE TYPE pair AS (a int, b text);
CREATE TABLE t (k int PRIMARY KEY, v int, s varchar(10) DEFAULT 's', m mood DEFAULT 'good', n numeric(6, 2) DEFAULT 1.5);
INSERT INTO t SELECT k, k FROM generate_series(1, 300) k;
CREATE TABLE loose (a int, b json, c text);
INSERT INTO loose SELECT k % 5, '{}' FROM generate_series(1, 30) k;
CREATE TABLE days (day int, k int, v text, PRIMARY KEY (day, k)) PARTITION BY RANGE (day);
CREATE TABLE days_1 PARTITION OF days FOR VALUES FROM (1) TO (2);
INSERT INTO days SELECT 1, k FROM generate_series(1, 50) k;
CREATE TABLE pairs (k int PRIMARY KEY, p pair, moods mood[]);
INSERT INTO pairs VALUES (1, (1, 'a'), '{good}');
CREATE TABLE ballast (k serial PRIMARY KEY, filler text)
-- follow: a new table, filled in the same transaction
CREATE TABLE fresh (k int8 PRIMARY KEY, v text); INSERT INTO fresh SELECT k, 'v' FROM generate_series(1, 100) k
-- follow: one without a key, in a new schema, with a new type
CREATE SCHEMA "Odd Place"; CREATE TYPE "Odd Place".size AS ENUM ('s', 'l'); CREATE TABLE "Odd Place"."a.b" (x "Odd Place".size[], y int);
INSERT INTO "Odd Place"."a.b" VALUES ('{s}', 1), ('{s}', 1); UPDATE "Odd Place"."a.b" SET y = 2
-- follow: a key that is added while the table is empty
CREATE TABLE late (k int, v int); ALTER TABLE late ADD PRIMARY KEY (k); INSERT INTO late VALUES (1, 1); UPDATE late SET k = 2
-- follow: rows of both shapes around a new column
UPDATE t SET v = v + 1; ALTER TABLE t ADD c int; UPDATE t SET c = k WHERE k % 2 = 0; DELETE FROM t WHERE k % 10 = 0
-- follow: columns with constant defaults, from a session that spells values differently
SET LOCAL DateStyle = 'SQL, DMY'; SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL extra_float_digits = -10;
ALTER TABLE t ADD d date DEFAULT '2020-02-03', ADD at timestamptz NOT NULL DEFAULT now(), ADD f float8 DEFAULT pi(), ADD l text[] DEFAULT '{"it''s",NULL}';
ALTER TABLE t ALTER d SET DEFAULT '2021-01-01'; INSERT INTO t VALUES (1000)
-- follow: renamed columns, the key among them
ALTER TABLE t RENAME v TO was_v; ALTER TABLE t RENAME c TO v; ALTER TABLE t RENAME k TO id; UPDATE t SET v = -id, id = id + 2000 WHERE id < 20
-- follow: a dropped column, and another of its name
DELETE FROM t WHERE id = 33; ALTER TABLE t DROP f, ADD f text DEFAULT 'new'; UPDATE t SET was_v = 0 WHERE id % 3 = 0; DELETE FROM t WHERE id = 34
-- follow: widening without a rewrite
ALTER TABLE t ALTER s TYPE varchar(40); UPDATE t SET s = repeat('s', 40) WHERE id < 50
-- resync: widening with one, since the catalogs do not show that it had no USING
ALTER TABLE t ALTER id TYPE int8, ALTER n TYPE numeric(12, 4); INSERT INTO t (id, n) VALUES (5000000000, 12345678.1234); UPDATE t SET v = 1 WHERE id < 90
-- follow: the same for a table without a key
ALTER TABLE loose ADD d int DEFAULT 4; DELETE FROM loose WHERE a = 1; ALTER TABLE loose DROP c; UPDATE loose SET d = 5 WHERE a = 2;
ALTER TABLE loose RENAME TO slack; DELETE FROM slack WHERE a = 3
-- follow: two tables swap their names
ALTER TABLE fresh RENAME TO swapping; ALTER TABLE late RENAME TO fresh; ALTER TABLE swapping RENAME TO late; DELETE FROM late WHERE k < 10
-- follow: a table moves to another schema, which is then renamed
CREATE SCHEMA moved; ALTER TABLE late SET SCHEMA moved; ALTER SCHEMA moved RENAME TO archive; UPDATE archive.late SET v = 'w'
-- follow: a table is dropped, and another takes its name
INSERT INTO fresh VALUES (7, 7); DROP TABLE fresh; CREATE TABLE fresh (name text PRIMARY KEY); INSERT INTO fresh VALUES ('a'), ('b')
-- follow: a table that lives for one transaction
CREATE TABLE brief (k int); INSERT INTO brief VALUES (1); DROP TABLE brief
-- follow: new labels
ALTER TYPE mood ADD VALUE 'fair' BEFORE 'bad'; ALTER TYPE mood ADD VALUE 'great' BEFORE 'good'
-- follow: their use
UPDATE t SET m = 'fair' WHERE id < 60; UPDATE pairs SET moods = '{great}'
-- follow: a new partition, and a column for all
CREATE TABLE days_2 PARTITION OF days FOR VALUES FROM (2) TO (3); UPDATE days SET day = 2 WHERE k < 20; ALTER TABLE days ADD w int DEFAULT 9
-- follow: a table with rows becomes a partition, and another stops being one
CREATE TABLE days_3 (w int, v text, k int, day int, PRIMARY KEY (day, k)); INSERT INTO days_3 VALUES (1, 'v', 1, 3);
ALTER TABLE days ATTACH PARTITION days_3 FOR VALUES FROM (3) TO (4); ALTER TABLE days DETACH PARTITION days_1
-- follow: a partition is truncated, another dropped, and their parent renamed
TRUNCATE days_3; DROP TABLE days_2; ALTER TABLE days RENAME TO calendar; INSERT INTO calendar VALUES (3, 8)
-- follow: a table gets a child
CREATE TABLE heir (extra int) INHERITS (fresh); INSERT INTO heir VALUES ('c', 1)
-- follow: TRUNCATE between other changes
INSERT INTO slack VALUES (9); TRUNCATE slack, archive.late; INSERT INTO slack VALUES (8); INSERT INTO archive.late VALUES (50, 'again')
-- follow: what a streamed transaction rolls back
INSERT INTO ballast (filler) SELECT repeat('x', 1000) FROM generate_series(1, 12000);
SAVEPOINT s; ALTER TABLE t DROP v; TRUNCATE slack; DROP TABLE pairs; UPDATE t SET was_v = 77;
INSERT INTO ballast (filler) SELECT repeat('y', 1000) FROM generate_series(1, 12000); ROLLBACK TO s;
ALTER TABLE ballast ADD later int DEFAULT 1; UPDATE t SET v = 3;
INSERT INTO ballast (filler, later) SELECT repeat('z', 1000), 2 FROM generate_series(1, 30000)
-- follow: TRUNCATE of a large table, twice
TRUNCATE ballast; INSERT INTO ballast VALUES (1); TRUNCATE ballast; INSERT INTO ballast VALUES (1), (2)
-- follow: commands that change no rows
CREATE INDEX by_v ON t (v); COMMENT ON TABLE t IS 'hello'; GRANT SELECT ON t TO PUBLIC; CREATE VIEW v AS TABLE t; DROP VIEW v;
CREATE SEQUENCE numbers; CREATE FUNCTION f() RETURNS int RETURN 1; CREATE TYPE unused AS ENUM ('a'); DROP TYPE unused;
CREATE TEMP TABLE scratch (k int); TRUNCATE scratch; ALTER TABLE scratch ALTER k TYPE int8; DROP TABLE scratch;
ALTER TABLE t ALTER v SET DEFAULT 7, ADD CHECK (v < 100), SET (fillfactor = 50)
-- follow: a new file in which no column was touched
CLUSTER t USING t_pkey;
ALTER TABLE t REPLICA IDENTITY FULL; UPDATE t SET v = 4; ALTER TABLE t REPLICA IDENTITY NOTHING; UPDATE t SET v = 5
-- resync: a volatile default
ALTER TABLE t ADD r float8 DEFAULT random(); UPDATE t SET v = 6 WHERE id < 70
-- resync: USING
ALTER TABLE t ALTER v TYPE int8 USING v * 10
-- resync: USING, out of sight
CREATE FUNCTION hide() RETURNS void LANGUAGE sql AS 'ALTER TABLE t ALTER was_v TYPE int8 USING was_v + 1'; SELECT hide()
-- resync: a new column in a command that rewrites
ALTER TABLE slack ADD e int DEFAULT 3, ALTER d TYPE int8
-- resync: a table that is born with rows
CREATE TABLE born AS SELECT k, repeat(E'a\tb\\\n', k) AS v, NULL::int AS nothing FROM generate_series(1, 400) k
-- resync: its key comes, and another's goes
ALTER TABLE born ADD PRIMARY KEY (k); ALTER TABLE archive.late DROP CONSTRAINT fresh_pkey; UPDATE archive.late SET v = 'keyless'
-- resync: a renamed label
ALTER TYPE mood RENAME VALUE 'good' TO 'fine'; UPDATE t SET m = 'fine' WHERE id < 40
-- resync: a composite type grows
ALTER TYPE pair ADD ATTRIBUTE c int; INSERT INTO pairs VALUES (2, (2, 'b', 2))
-- resync: a schema with a type in it is renamed
ALTER SCHEMA "Odd Place" RENAME TO plain
-- resync: all partitions are rewritten
ALTER TABLE calendar ALTER w TYPE text USING 'w' || w
-- resync: a generated column
ALTER TABLE born ADD twice int GENERATED ALWAYS AS (k * 2) STORED
-- resync: an unlogged table becomes logged
CREATE UNLOGGED TABLE lasting (k int PRIMARY KEY); INSERT INTO lasting VALUES (1); ALTER TABLE lasting SET LOGGED
-- follow: a type is dropped with its columns
DROP TYPE mood CASCADE; UPDATE t SET v = 8
-- follow: a table with an integer key
CREATE TABLE coded (k int PRIMARY KEY, v text); INSERT INTO coded SELECT k, 'none' FROM generate_series(1, 40) k
-- resync: its key becomes text, which is hashed to other shards
ALTER TABLE coded ALTER k TYPE text; UPDATE coded SET v = 'no number'
-- follow: an enum takes the name of the table that it replaces
DROP TABLE lasting; CREATE TYPE lasting AS ENUM ('yes'); ALTER TABLE coded ADD l lasting DEFAULT 'yes'
