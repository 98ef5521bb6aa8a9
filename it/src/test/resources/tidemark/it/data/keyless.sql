CREATE TABLE bag (n int, t text, j json, p point, x numeric, f float8, c char(3), at timestamptz);
CREATE TABLE blobs (n int, body text);
ALTER TABLE blobs ALTER body SET STORAGE EXTERNAL;
CREATE TABLE only_json (j json);
INSERT INTO bag SELECT i % 3, nullif(i % 2, 0), '{"a":  1}', '(1,2)', 1.0, 0.1, 'a', '2020-01-02 03:04+00' FROM generate_series(1, 60) i;
INSERT INTO bag SELECT FROM generate_series(1, 5);
INSERT INTO blobs SELECT i % 2, repeat('ab"\', 3000) FROM generate_series(1, 6) i;
INSERT INTO only_json VALUES ('1'), ('1'), (' 1'), ('null'), (NULL);

-- then one of several rows that are alike is deleted
DELETE FROM bag WHERE ctid = (SELECT ctid FROM bag WHERE n = 1 LIMIT 1);
DELETE FROM bag WHERE ctid = (SELECT ctid FROM bag WHERE n IS NULL LIMIT 1);
DELETE FROM only_json WHERE ctid = (SELECT ctid FROM only_json WHERE j::text = '1' LIMIT 1);

-- then some of them are updated, and others to what they were
UPDATE bag SET p = '(3,4)' WHERE ctid = ANY (ARRAY(SELECT ctid FROM bag WHERE n = 2 LIMIT 7));
UPDATE bag SET n = n;
UPDATE only_json SET j = '[]' WHERE j IS NULL;

-- then rows are added that are equal to others but spelled differently
INSERT INTO bag (n, t, x, f) VALUES (9, NULL, 1.0, 0), (9, NULL, 1.00, 0), (9, '', 1.0, 0), (9, NULL, 1.0, '-0'), (9, NULL, 1.0, 0);

-- then exactly those are deleted
DELETE FROM bag WHERE x::text = '1.00' OR t = '' OR f::text = '-0';

-- then rows come and go in one transaction, beside stored ones that are alike
INSERT INTO bag SELECT * FROM bag;
UPDATE bag SET n = n + 1;
DELETE FROM bag WHERE ctid = ANY (ARRAY(SELECT ctid FROM bag WHERE n = 1 LIMIT 25));
SAVEPOINT undone;
DELETE FROM bag;
ROLLBACK TO undone;
UPDATE bag SET n = n - 1;

-- then many are added at once
INSERT INTO bag (n, t) SELECT 7, E'a\tb\\' FROM generate_series(1, 1000);

-- then most of those are deleted, and large values are left unchanged
DELETE FROM bag WHERE ctid = ANY (ARRAY(SELECT ctid FROM bag WHERE n = 7 LIMIT 990));
UPDATE blobs SET n = n + 1;
DELETE FROM blobs WHERE ctid = (SELECT ctid FROM blobs WHERE n = 2 LIMIT 1);
