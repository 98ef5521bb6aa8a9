-- psql -f large-values.sql, in an empty database of PostgreSQL 18.
-- The floor of copying 2,000 large values to undo, and what readers would pay if undo only referred to them.
SET jit = off; SET max_parallel_workers_per_gather = 0;
CREATE TABLE versions (_tm_to int8 NOT NULL DEFAULT 9223372036854775807, id int, views int, body text, refers bool NOT NULL DEFAULT false);
CREATE TABLE current (PRIMARY KEY (id)) INHERITS (versions);
CREATE TABLE undo () INHERITS (versions);
CREATE INDEX ON undo (id);
ALTER TABLE undo ALTER body SET STORAGE EXTERNAL;
INSERT INTO current (id, views, body)
SELECT g, 0, (SELECT string_agg(md5(i::text), '') FROM generate_series(1, 7800) i) FROM generate_series(1, 400) g;
CREATE PROCEDURE five_updates(label text, kept text) LANGUAGE plpgsql AS $$
DECLARE
  lsn pg_lsn := pg_current_wal_insert_lsn();
  began timestamptz := clock_timestamp();
BEGIN
  FOR i IN 1..5 LOOP
    EXECUTE format('WITH gone AS (UPDATE current SET views = views + 1 RETURNING old.*) INSERT INTO undo SELECT 1, id, views, %s FROM gone', kept);
    COMMIT;
  END LOOP;
  RAISE NOTICE '%: %, % of WAL', label, clock_timestamp() - began, pg_size_pretty(pg_current_wal_insert_lsn() - lsn);
END $$;
SELECT format('CALL five_updates(%L, %L)', label, kept), 'TRUNCATE undo'
FROM generate_series(1, 3) round, (VALUES ('copied', 'body, false'), ('referred to', 'NULL, true')) way(label, kept) ORDER BY round, label \gexec

-- Any text column can hold a large value, so this table of short ones would get the same view.
TRUNCATE versions;
INSERT INTO current (id, views, body) SELECT g, 0, md5(g::text) FROM generate_series(1, 1000000) g;
CREATE INDEX ON current (body); CREATE INDEX ON undo (body);
VACUUM ANALYZE versions;
CREATE VIEW plain AS SELECT id, body FROM versions WHERE _tm_to > 5;
CREATE VIEW by_case AS
SELECT id, CASE WHEN refers THEN (SELECT c.body FROM current c WHERE c.id = v.id) ELSE body END AS body FROM versions v WHERE _tm_to > 5;
CREATE VIEW by_union AS
SELECT id, body FROM versions WHERE _tm_to > 5 AND NOT refers
UNION ALL SELECT id, c.body FROM undo u JOIN current c USING (id) WHERE u._tm_to > 5 AND u.refers;
CREATE FUNCTION microseconds(query text, times int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE
  began timestamptz := clock_timestamp();
BEGIN
  FOR i IN 1..times LOOP
    EXECUTE query;
  END LOOP;
  RETURN extract(epoch FROM clock_timestamp() - began) * 1e6 / times;
END $$;
SELECT view, microseconds(format('SELECT body FROM %s WHERE id = 7', view), 2000) AS by_key,
  microseconds(format('SELECT id FROM %s WHERE body = md5(''7'')', view), CASE view WHEN 'by_case' THEN 3 ELSE 2000 END) AS by_text
FROM generate_series(1, 3) round, unnest('{plain, by_case, by_union}'::text[]) view ORDER BY view;
