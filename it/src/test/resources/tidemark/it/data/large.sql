-- Values of more than 2 MB travel in fragments. These end within characters and between escapes.
CREATE FUNCTION large(seed int) RETURNS text IMMUTABLE RETURN repeat(seed || '水"\(@', 280000);
CREATE TABLE keyed (k int PRIMARY KEY, n int, a text, b json);
CREATE TABLE whole (k int PRIMARY KEY, n int, a text);
ALTER TABLE whole REPLICA IDENTITY FULL;
CREATE TABLE keyless (n int, a text);
INSERT INTO keyed VALUES (1, 0, large(1), to_json(large(2)));
INSERT INTO whole VALUES (1, 0, large(1));
INSERT INTO keyless VALUES (0, large(1)), (0, large(1));

-- then large values are inserted, among many small ones, and some are rolled back
INSERT INTO keyed SELECT k, 0, CASE k WHEN 3000 THEN large(3) ELSE '@1 (' END FROM generate_series(2, 3000) k;
SAVEPOINT undone;
UPDATE keyed SET a = large(4) WHERE k = 1;
ROLLBACK TO undone;
INSERT INTO keyless VALUES (1, large(5)), (1, large(6));
DELETE FROM keyless WHERE a = large(5);

-- then their rows change without them
UPDATE keyed SET n = 1 WHERE k IN (1, 3000);
UPDATE keyed SET k = -k WHERE k IN (1, 3000);
UPDATE whole SET k = 2;
UPDATE keyless SET n = 2 WHERE n = 1;

-- then they are replaced and deleted
UPDATE keyed SET a = large(7), k = 3001 WHERE k = -1;
UPDATE whole SET a = large(8);
UPDATE keyless SET a = large(9) WHERE ctid = (SELECT ctid FROM keyless WHERE n = 0 LIMIT 1);
DELETE FROM keyless WHERE n = 2;
