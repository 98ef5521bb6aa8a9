-- What one of twelve channels does at the commit of 50 million rows: deleting its staged chunks, or moving them.
CREATE TABLE stage (channel int, stream int8, number int8, changes bytea, PRIMARY KEY (channel, stream, number));
ALTER TABLE stage ALTER changes SET STORAGE EXTERNAL;
CREATE SEQUENCE keys;
INSERT INTO stage SELECT c, 1, n, repeat('x', 50000)::bytea FROM generate_series(1, 2) c, generate_series(1, 4200) n;
CHECKPOINT;
EXPLAIN (ANALYZE, WAL, COSTS OFF) DELETE FROM stage WHERE channel = 1 AND stream = 1;
EXPLAIN (ANALYZE, WAL, COSTS OFF) UPDATE stage SET channel = -3, stream = nextval('keys') WHERE channel = 2 AND stream = 1;
