-- Anyone can write a logical message into the WAL, so Tidemark signs its own with a secret.
-- The secret is kept in a materialized view. Unlike a table, such a view is in no FOR ALL TABLES publication,
-- and pg_dump neither locks it nor dumps its rows. journal/hosted-sources.md has the alternatives.
--
-- pg_read_all_data has SELECT on every relation, but EXECUTE on no function. So both ways to read the view are closed
-- to it:
--  1. A query cannot be planned without calling signing_secret_guard().
--  2. COPY, which needs no plan and reads such views from PostgreSQL 18 on, shows nothing. The secret is not in the
-- values
--     but in their stored sizes, which differ by the length of a dropped attribute.

CREATE TYPE {name}.secret_digit AS (padding pg_catalog.text);

CREATE FUNCTION {name}.secret_digits(OUT place pg_catalog.int4, OUT digit {name}.secret_digit) RETURNS SETOF record
  LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $secret$
  SELECT place, ROW(repeat('x', get_byte(uuid_send(gen_random_uuid()), 0) % 64))::{name}.secret_digit
  FROM generate_series(1, 24) place $secret$;

-- REFRESH writes its rows frozen, so a transaction whose snapshot is older than the installation sees them too.
-- The index allows REFRESH ... CONCURRENTLY, which scripts may try on every view. ANALYZE must not copy a digit into
-- pg_statistic.
CREATE MATERIALIZED VIEW {name}.signing_secret AS SELECT * FROM {name}.secret_digits() WITH NO DATA;
CREATE UNIQUE INDEX ON {name}.signing_secret (place);
ALTER MATERIALIZED VIEW {name}.signing_secret ALTER digit SET STATISTICS 0;
REFRESH MATERIALIZED VIEW {name}.signing_secret;

-- From now on a refresh keeps the digits that are there.
CREATE OR REPLACE FUNCTION {name}.secret_digits(OUT place pg_catalog.int4, OUT digit {name}.secret_digit)
    RETURNS SETOF record
  LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $secret$
BEGIN
  RETURN QUERY TABLE {name}.signing_secret;
EXCEPTION WHEN object_not_in_prerequisite_state THEN
  RETURN; -- A dump is being restored.
END $secret$;
ALTER TYPE {name}.secret_digit DROP ATTRIBUTE padding;

-- The planner evaluates the constant parts of a relation's statistics expressions for every query, with the asker's
-- rights. An index expression would not do: it is evaluated once in a session, perhaps by our own trigger.
CREATE FUNCTION {name}.signing_secret_guard() RETURNS pg_catalog.int4 LANGUAGE sql IMMUTABLE AS 'SELECT 0';
CREATE STATISTICS {name}.signing_secret_guard ON (place OPERATOR(pg_catalog.+) {name}.signing_secret_guard())
  FROM {name}.signing_secret;

-- Returns NULL, and does not fail the caller's statement, if the view is empty or gone, as it is in a restored dump.
-- It waits for an open REFRESH, whatever its caller's lock timeout: a command must not go on unreported.
CREATE FUNCTION {name}.secret() RETURNS text LANGUAGE plpgsql STABLE SECURITY DEFINER
  SET search_path = pg_catalog, pg_temp SET lock_timeout = 0 AS $secret$
DECLARE
  sizes bytea;
BEGIN
  BEGIN
    SELECT string_agg(int4send(pg_column_size(digit)), '' ORDER BY place) INTO sizes FROM {name}.signing_secret;
    -- Rolling this block back releases the lock on the view, so that no REFRESH waits for the caller's transaction.
    RAISE SQLSTATE 'TM001';
  EXCEPTION WHEN SQLSTATE 'TM001' OR object_not_in_prerequisite_state OR undefined_table THEN
    RETURN left(encode(sha256(sizes), 'hex'), 32);
  END;
END $secret$;

-- Tidemark's own transaction calls this before it locks a user's table, so that it never waits for the secret while
-- the user waits for it. It keeps the view locked until the transaction ends, or raises 55P03.
CREATE FUNCTION {name}.hold_secret() RETURNS void LANGUAGE plpgsql SECURITY DEFINER
  SET search_path = pg_catalog, pg_temp SET lock_timeout = '200ms' AS $secret$
BEGIN
  PERFORM FROM {name}.signing_secret LIMIT 1;
EXCEPTION WHEN lock_not_available THEN
  RAISE; -- The next handler takes all of class 55.
WHEN object_not_in_prerequisite_state OR undefined_table THEN
  NULL;
END $secret$;
