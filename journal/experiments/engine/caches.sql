-- What a worker's caches are worth. Run it by psql as a superuser, in a database with the product's install.sql.
SET tidemark.writer = on; SET synchronous_commit = off; SET tidemark.rows_per_worker = 1;
SELECT format('CREATE TABLE t%s (id text PRIMARY KEY, a text); CREATE INDEX ON t%1$s (a)', n) FROM generate_series(1, 500) n \gexec
CREATE FUNCTION job_ms() RETURNS numeric LANGUAGE plpgsql AS $$
DECLARE
  job bytea := (
    SELECT string_agg(int4send(44) || int4send(('t' || n)::regclass::oid::int) || int4send(1) || '\x490000000002'::bytea
      || 't'::bytea || int4send(36) || gen_random_uuid()::text::bytea || 'n'::bytea, '')
    FROM generate_series(1, 500) n);
  began timestamptz := clock_timestamp();
BEGIN
  PERFORM tidemark_data.write(job, 4);
  RETURN round(extract(epoch FROM clock_timestamp() - began) * 1000, 1);
END $$;
CREATE PROCEDURE other_ddl() LANGUAGE plpgsql AS $$
BEGIN
  FOR i IN 1..100 LOOP
    CREATE TABLE passing (id int PRIMARY KEY, a text);
    DROP TABLE passing;
    COMMIT;
  END LOOP;
END $$;
SELECT tidemark_data.hire(4);
SELECT 'new workers', job_ms();
SELECT 'SELECT FROM job_ms()' FROM generate_series(1, 30) \gexec
SELECT 'warm', job_ms();
CALL other_ddl();
SELECT 'after other DDL', job_ms();
