-- See SourceStop. Tidemark's own sessions pass. They feed the other sites and remove its objects, and the users' login
-- and DDL triggers may write for them. As it logs in, such a session is known by its name and by overriding the default.
DROP EVENT TRIGGER IF EXISTS {event_trigger};

CREATE OR REPLACE FUNCTION {schema}.is_in_force() RETURNS bool LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_setting('tidemark.own_session', true) = 'on' OR NOT EXISTS (
    SELECT FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase
    WHERE datname = current_database() AND setrole = 0
      AND setconfig && ARRAY['default_transaction_read_only={provisional}', 'default_transaction_read_only={final}'])
  THEN
    RETURN false;
  END IF;
  RETURN NOT (current_setting('application_name') ^@ 'tidemark '
    AND (SELECT source = 'client' FROM pg_settings WHERE name = 'default_transaction_read_only'));
END $$;

CREATE OR REPLACE FUNCTION {schema}.refuse() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'this database has been stopped by "tidemark promote"' USING ERRCODE = '25006',
    DETAIL = 'What is committed here would not be in the promoted database.',
    HINT = 'Write to the promoted database. Resetting this database''s default_transaction_read_only lifts the stop.';
END $$;

CREATE OR REPLACE FUNCTION {schema}.refuse_write() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM {schema}.refuse() WHERE {schema}.is_in_force();
  RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION {schema}.refuse_ddl() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM {schema}.refuse() WHERE {schema}.is_in_force();
END $$;

-- For the guard that is no trigger. It is declared IMMUTABLE, so PostgreSQL calls it whenever it loads an expression
-- that has it. A statement that is about to write has taken its lock by then.
CREATE OR REPLACE FUNCTION {schema}.refuse_writer() RETURNS bool LANGUAGE plpgsql IMMUTABLE SECURITY DEFINER
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF {schema}.is_in_force() THEN
    PERFORM {schema}.refuse() FROM pg_locks
    WHERE pid = pg_backend_pid() AND relation >= 16384 AND mode IN ('RowExclusiveLock', 'AccessExclusiveLock');
  END IF;
  RETURN false;
END $$;
GRANT EXECUTE ON FUNCTION {schema}.refuse_writer() TO PUBLIC;

-- The triggers are marked as internal, so that neither a dump nor a promotion takes them for the users' own.
CREATE OR REPLACE FUNCTION {schema}.guard(tables text[]) RETURNS void LANGUAGE plpgsql SET lock_timeout = '2s' AS $$
DECLARE
  target text;
BEGIN
  FOREACH target IN ARRAY tables LOOP
    BEGIN
      EXECUTE format(
        'CREATE TRIGGER {schema} BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s EXECUTE FUNCTION {schema}.refuse_write()',
        target);
      UPDATE pg_trigger SET tgenabled = 'A', tgisinternal = true WHERE (tgrelid, tgname) = (target::regclass, '{schema}');
    EXCEPTION WHEN lock_not_available OR deadlock_detected OR undefined_table THEN
      NULL;
    END;
  END LOOP;
END $$;
