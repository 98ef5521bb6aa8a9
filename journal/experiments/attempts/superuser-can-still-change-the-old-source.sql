-- Two ways to keep EXPLAIN ANALYZE CREATE TABLE AS from making a table on a stopped source. Run it with psql, as a
-- superuser, on a throw-away server. Neither was kept; see ../../bugs/superuser-can-still-change-the-old-source.md.
CREATE DATABASE stopped;
\c stopped
CREATE TABLE accounts (id int);
ALTER DATABASE stopped SET default_transaction_read_only = 'ON';

-- 1. A default tablespace that takes no table.
ALTER DATABASE stopped SET default_tablespace = pg_global;
\c stopped
SET default_transaction_read_only = off;
EXPLAIN ANALYZE CREATE TABLE refused AS SELECT 1;
EXPLAIN ANALYZE CREATE TABLE passes TABLESPACE pg_default AS SELECT 1;
-- The stop is lifted as the guards' hint says. Both statements should work now, and fail.
ALTER DATABASE stopped RESET default_transaction_read_only;
\c stopped
CREATE TABLE wanted (id int);
CREATE INDEX ON accounts (id);
ALTER DATABASE stopped RESET default_tablespace;

-- 2. The same setting from a login trigger, only while the stop is in force. It needs PostgreSQL 17.
\c stopped
SELECT xmin AS version_before FROM pg_database WHERE datname = 'stopped';
CREATE FUNCTION at_login() RETURNS event_trigger LANGUAGE plpgsql AS $$
BEGIN
  PERFORM set_config('default_tablespace', 'pg_global', false) WHERE current_setting('default_transaction_read_only')::bool;
END $$;
CREATE EVENT TRIGGER at_login ON login EXECUTE FUNCTION at_login();
SELECT xmin AS version_after FROM pg_database WHERE datname = 'stopped';
ALTER DATABASE stopped SET default_transaction_read_only = 'ON';
\c stopped
SET default_transaction_read_only = off;
EXPLAIN ANALYZE CREATE TABLE refused_too AS SELECT 1;
-- A pooler's reset takes the guard away.
DISCARD ALL;
SET default_transaction_read_only = off;
EXPLAIN ANALYZE CREATE TABLE passes_too AS SELECT 1;
