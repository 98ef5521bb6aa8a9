CREATE TABLE docs (k int PRIMARY KEY, n int, a text, b bpchar, c bytea);
ALTER TABLE docs ALTER a SET STORAGE EXTERNAL, ALTER b SET STORAGE EXTERNAL, ALTER c SET STORAGE EXTERNAL;
INSERT INTO docs SELECT k, 0, repeat(k || '"\', 1000), repeat(k || '  ', 1000), repeat('x', 3000)::bytea FROM generate_series(1, 12) k;
CREATE TABLE long_keys (k text PRIMARY KEY, n int);
ALTER TABLE long_keys ALTER k SET STORAGE EXTERNAL;
INSERT INTO long_keys SELECT repeat(k::text, 2200), 0 FROM generate_series(1, 5) k;
CREATE TABLE seats (k int PRIMARY KEY, holder int UNIQUE);
CREATE TABLE tickets (k int PRIMARY KEY, seat int REFERENCES seats ON UPDATE CASCADE ON DELETE CASCADE);
INSERT INTO seats SELECT k, k FROM generate_series(1, 100) k;
INSERT INTO tickets TABLE seats;

-- then large values are left unchanged, also in new rows and in a key
INSERT INTO docs SELECT k + 12, n, a || 'y', b, c FROM docs;
UPDATE docs SET n = 1;
UPDATE docs SET b = NULL WHERE k % 5 = 0;
UPDATE long_keys SET n = 1;

-- then keys change while large values do not
UPDATE docs SET k = k + 100;
UPDATE docs SET a = a || 'z' WHERE k % 2 = 0;
UPDATE docs SET k = k - 200;

-- then unique values and keys are swapped
UPDATE seats SET holder = -holder;
UPDATE seats SET holder = 101 + holder;
UPDATE seats SET k = -k;
UPDATE seats SET k = 101 + k;

-- then rows are deleted and inserted again
DELETE FROM seats WHERE k <= 50;
INSERT INTO seats SELECT k, -k FROM generate_series(1, 50) k;
INSERT INTO seats VALUES (500, 500);
DELETE FROM seats WHERE k = 500;
