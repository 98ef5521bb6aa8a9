CREATE TYPE colour AS ENUM ('red');
CREATE TABLE counter (id int PRIMARY KEY, days int);
CREATE TABLE plain (id int PRIMARY KEY, v text NOT NULL, gone text DEFAULT 'here', c colour DEFAULT 'red');
CREATE TABLE keyless (a int, b text);
CREATE TABLE large (id int PRIMARY KEY, pad text);
CREATE TABLE small (id int PRIMARY KEY);
CREATE TABLE doomed (id int PRIMARY KEY);
CREATE TABLE recomputed (id int PRIMARY KEY, v int);
CREATE TABLE enlarged (id int PRIMARY KEY, v int);
CREATE TABLE rekeyed (id int PRIMARY KEY, code text NOT NULL);
CREATE TABLE widened (id int PRIMARY KEY, v varchar(5)) PARTITION BY RANGE (id);
CREATE TABLE widened_low PARTITION OF widened FOR VALUES FROM (MINVALUE) TO (1000);
INSERT INTO counter VALUES (1, 0);
INSERT INTO plain SELECT n, 'v' || n FROM generate_series(1, 40) n;
INSERT INTO keyless SELECT n % 3, 'b' FROM generate_series(1, 9) n;
INSERT INTO large SELECT n, repeat('x', 1000) FROM generate_series(1, 20000) n;
INSERT INTO small SELECT generate_series(1, 9);
INSERT INTO doomed SELECT generate_series(1, 9);
INSERT INTO recomputed SELECT n, n FROM generate_series(1, 9) n;
INSERT INTO enlarged SELECT n, n FROM generate_series(1, 9) n;
INSERT INTO rekeyed SELECT n, 'c' || n FROM generate_series(1, 9) n;
INSERT INTO widened SELECT n, n FROM generate_series(1, 9) n;

-- then changes that are published,
CREATE TABLE earlier (id serial PRIMARY KEY, v int UNIQUE);
INSERT INTO earlier (v) SELECT generate_series(1, 30);
ALTER TABLE plain ADD added int DEFAULT 7, ADD CHECK (v <> 'forbidden');
ALTER TYPE colour ADD VALUE 'green';

-- then a transaction that stays open
CREATE VIEW late AS SELECT count(*) FROM earlier;

-- then while another one commits,
ALTER TABLE plain ALTER v DROP NOT NULL;
UPDATE plain SET v = NULL, c = 'green' WHERE id < 5;

-- then and one that is applied on all channels but the counter's.
UPDATE plain SET v = 'before' WHERE id % 2 = 0;
INSERT INTO keyless VALUES (1, 'b'), (5, 'early');
INSERT INTO large VALUES (0, 'early');
DROP VIEW late;
ALTER TABLE plain DROP gone, ADD extra text DEFAULT 'filled';
ALTER TABLE plain RENAME v TO w;
ALTER TABLE plain RENAME TO renamed;
ALTER TABLE keyless DROP b, ADD c int;
ALTER TABLE recomputed ALTER v TYPE int USING v * 2;
ALTER TABLE enlarged ALTER v TYPE int8;
ALTER TABLE rekeyed DROP CONSTRAINT rekeyed_pkey, ADD PRIMARY KEY (code);
ALTER TABLE widened ALTER v TYPE varchar(20);
CREATE TABLE widened_high PARTITION OF widened DEFAULT;
TRUNCATE large, small;
DROP TABLE doomed;
CREATE TABLE newcomer (id int PRIMARY KEY);
INSERT INTO newcomer VALUES (1);
INSERT INTO large VALUES (1, 'new');
INSERT INTO small VALUES (1), (20);
INSERT INTO enlarged VALUES (20, 5000000000);
INSERT INTO rekeyed VALUES (20, 'text');
INSERT INTO widened VALUES (20, 5000000000), (2000, 1);
INSERT INTO keyless VALUES (1, 1), (6, 6);
DELETE FROM keyless WHERE a = 2;
DELETE FROM renamed WHERE id % 5 = 0;
INSERT INTO renamed (id) SELECT generate_series(100, 120);
UPDATE counter SET days = 1;
UPDATE renamed SET w = 'after', extra = 'last' WHERE id % 3 <> 1;
