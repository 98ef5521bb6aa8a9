CREATE TABLE sales (id int, region text, day date, note text, PRIMARY KEY (id, region, day)) PARTITION BY LIST (region);
CREATE TABLE sales_north PARTITION OF sales FOR VALUES IN ('north') PARTITION BY RANGE (day);
CREATE TABLE sales_north_old PARTITION OF sales_north FOR VALUES FROM (MINVALUE) TO ('2020-02-01');
CREATE TABLE sales_north_new PARTITION OF sales_north DEFAULT;
CREATE TABLE sales_south (note text, dropped int, day date NOT NULL, region text NOT NULL, id int NOT NULL);
ALTER TABLE sales_south DROP dropped;
ALTER TABLE sales ATTACH PARTITION sales_south FOR VALUES IN ('south');
ALTER TABLE sales ALTER note SET STORAGE EXTERNAL;
CREATE INDEX ON sales (day);
INSERT INTO sales SELECT i, (ARRAY['north', 'south'])[1 + i % 2], date '2020-01-01' + i, repeat(i || ' ', 2000) FROM generate_series(1, 60) i;

CREATE TABLE events (n int, what json) PARTITION BY HASH (n);
CREATE TABLE events_0 PARTITION OF events FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE events_1 PARTITION OF events FOR VALUES WITH (MODULUS 2, REMAINDER 1);
INSERT INTO events SELECT nullif(i % 10, 0), '{}' FROM generate_series(1, 40) i;

CREATE TABLE unborn (n int, name varchar(3) COLLATE "POSIX") PARTITION BY RANGE (n);

CREATE TABLE places (id int PRIMARY KEY, name varchar(20));
CREATE TABLE towns (people int, PRIMARY KEY (id)) INHERITS (places);
CREATE TABLE ports (depth int) INHERITS (places);
CREATE TABLE port_towns () INHERITS (ports, towns);
INSERT INTO places VALUES (1, 'field'), (2, 'hill');
INSERT INTO towns VALUES (1, 'Alton', 10), (2, 'Bolton', 20);
INSERT INTO ports VALUES (1, 'pier', 3);
INSERT INTO port_towns VALUES (1, 'Dover', 9, 30);

-- then rows are written through the root and through a partition
INSERT INTO sales SELECT id + 100, region, day, 'short' FROM sales;
INSERT INTO sales_south VALUES ('direct', '2021-01-01', 'south', 1000);
UPDATE sales SET note = 'changed' WHERE id % 7 = 0;
DELETE FROM sales WHERE id % 11 = 0;

-- then rows move between partitions, with their large values
UPDATE sales SET day = day + 20;
UPDATE sales SET region = CASE region WHEN 'north' THEN 'south' ELSE 'north' END WHERE id % 3 = 0;

-- then rows of a keyless table move between partitions
UPDATE events SET n = n + 1;
DELETE FROM events_0 WHERE ctid = (SELECT ctid FROM events_0 LIMIT 1);
INSERT INTO events VALUES (NULL, NULL);

-- then children are changed through their parents
UPDATE places SET name = upper(name), id = id + 10 WHERE id = 1;
DELETE FROM ONLY places WHERE id = 2;
UPDATE towns SET people = people + 1;
DELETE FROM ONLY ports;
