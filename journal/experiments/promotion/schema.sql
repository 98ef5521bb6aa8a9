-- :n tables of 200 rows. With :app they are an application's: an ordinary owner, a serial key, a default, a check, a
-- foreign key, a grant and a comment each; a function for each, a trigger on every fourth and a view on every tenth.
SET synchronous_commit = off;
SELECT format($$CREATE TABLE t%s (id %s PRIMARY KEY, stamp bigint NOT NULL, amount numeric(18,2) NOT NULL, code text, note text, day date, other bigint);
  INSERT INTO t%1$s SELECT i, 0, 0, 'c' || i, 'n', '2027-01-01', 1 FROM generate_series(1, CASE %1$s WHEN 5 THEN 1000000 ELSE 200 END) i;
  CREATE INDEX ON t%1$s (day); CREATE %3$s INDEX ON t%1$s (code)$$,
  i, CASE WHEN :app THEN 'bigserial' ELSE 'bigint' END, CASE WHEN i % 5 = 0 THEN 'UNIQUE' END) FROM generate_series(1, :n) i \gexec
SELECT format($$ALTER TABLE t%s ALTER day SET DEFAULT current_date, ADD CHECK (amount >= 0), ADD FOREIGN KEY (other) REFERENCES t%s, OWNER TO app;
  GRANT SELECT, INSERT ON t%1$s TO clerk; COMMENT ON TABLE t%1$s IS 'A table'; SELECT setval('t%1$s_id_seq', 2000000);
  CREATE FUNCTION f%1$s(k bigint) RETURNS numeric LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (SELECT amount FROM t%1$s WHERE id = k); END';
  ALTER FUNCTION f%1$s OWNER TO app$$, i, greatest(1, i / 7)) FROM generate_series(1, :n) i WHERE :app \gexec
SELECT $$CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END'$$ || CASE WHEN :app THEN '; ALTER FUNCTION touch OWNER TO app' ELSE '' END \gexec
SELECT format('CREATE TRIGGER touch BEFORE UPDATE ON t%s FOR EACH ROW EXECUTE FUNCTION touch()', i) FROM generate_series(4, :n, 4) i \gexec
SELECT format('CREATE VIEW v%s AS SELECT id, amount FROM t%1$s; ALTER VIEW v%1$s OWNER TO app; GRANT SELECT ON v%1$s TO clerk', i)
FROM generate_series(10, :n, 10) i WHERE :app \gexec
-- :days partitions of 5,000 rows.
CREATE TABLE postings (id bigint, day date, amount numeric NOT NULL, note text, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
CREATE INDEX ON postings (amount);
SELECT format('CREATE TABLE p%s PARTITION OF postings FOR VALUES FROM (%L) TO (%L); INSERT INTO p%1$s SELECT i, %2$L, i, md5('''') FROM generate_series(1, 5000) i',
  i, date '2024-01-01' + i, date '2024-01-02' + i) FROM generate_series(1, :days) i \gexec
