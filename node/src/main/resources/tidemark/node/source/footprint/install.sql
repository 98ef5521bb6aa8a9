-- Waiting longer would queue the source's own DDL behind us. It is tried again.
SET LOCAL lock_timeout = '5s';

CREATE SCHEMA {name};
COMMENT ON SCHEMA {name} IS {purpose};
GRANT USAGE ON SCHEMA {name} TO PUBLIC;

{secret}
CREATE FUNCTION {name}.notes() RETURNS text LANGUAGE sql STABLE AS $$ SELECT pg_catalog.concat('tidemark.notes_', {name}.secret()) $$;

CREATE FUNCTION {name}.ancestors(oid) RETURNS oid[] LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  WITH RECURSIVE above(oid) AS (
    SELECT $1 UNION SELECT inhparent FROM above JOIN pg_inherits ON inhrelid = oid AND NOT inhdetachpending)
  SELECT ARRAY(SELECT oid FROM above WHERE oid <> $1) $$;

CREATE FUNCTION {name}.announce(text, json) RETURNS pg_lsn LANGUAGE plpgsql SECURITY DEFINER
  SET search_path = pg_catalog, pg_temp AS {announce};

-- Values and names must come out as in Tidemark's own sessions, whatever the caller has set.
CREATE FUNCTION {name}.report(text, oid[], oid[], text, json) RETURNS pg_lsn LANGUAGE plpgsql SECURITY DEFINER
  SET search_path = pg_catalog, pg_temp SET jit = off SET standard_conforming_strings = on SET quote_all_identifiers = off
  {spelling} SET plan_cache_mode = force_generic_plan SET client_min_messages = error
  AS {report};

CREATE FUNCTION {name}.recopy(oid, int8) RETURNS pg_lsn LANGUAGE plpgsql SECURITY DEFINER
  SET search_path = pg_catalog, pg_temp SET jit = off SET standard_conforming_strings = on SET lock_timeout = '200ms'
  AS {recopy};

-- Anyone can turn on debug_print_plan, and the plans have the secret in them. So no message may reach the client.
CREATE FUNCTION {name}.watch() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER
  SET search_path = pg_catalog, pg_temp SET jit = off SET standard_conforming_strings = on SET client_min_messages = error
  AS {watch};

CREATE FUNCTION {name}.unpublish() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER
  SET search_path = pg_catalog, pg_temp SET jit = off SET standard_conforming_strings = on SET client_min_messages = error
  AS {unpublish};

-- The source's own statements queue behind a wait for the second lock, so that wait is short. The first
-- is in nobody's way, and lasts long enough to make autovacuum yield.
CREATE FUNCTION {name}.lock_briefly(oid) RETURNS void LANGUAGE plpgsql
  SET search_path = pg_catalog, pg_temp SET lock_timeout = '5s' AS $$
BEGIN
  EXECUTE format('LOCK ONLY %s IN SHARE UPDATE EXCLUSIVE MODE', $1::regclass);
  PERFORM set_config('lock_timeout', '200ms', true);
  EXECUTE format('LOCK ONLY %s IN ACCESS EXCLUSIVE MODE', $1::regclass);
END $$;

CREATE FUNCTION {name}.admit(oid) RETURNS void LANGUAGE plpgsql SECURITY DEFINER
  SET search_path = pg_catalog, pg_temp SET jit = off SET standard_conforming_strings = on
  AS {admit};

CREATE FUNCTION {name}.withdraw() RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER
  SET search_path = pg_catalog, pg_temp SET jit = off SET standard_conforming_strings = on
  AS {withdraw};

REVOKE ALL ON ALL FUNCTIONS IN SCHEMA {name} FROM PUBLIC;

DO {publish};

CREATE EVENT TRIGGER {name}_end ON ddl_command_end EXECUTE FUNCTION {name}.watch();
CREATE EVENT TRIGGER {name}_drop ON sql_drop EXECUTE FUNCTION {name}.watch();
CREATE EVENT TRIGGER {name}_rewrite ON table_rewrite EXECUTE FUNCTION {name}.watch();
CREATE EVENT TRIGGER {name}_start ON ddl_command_start WHEN TAG IN ('ALTER TABLE') EXECUTE FUNCTION {name}.unpublish();
ALTER EVENT TRIGGER {name}_start ENABLE ALWAYS;
ALTER EVENT TRIGGER {name}_end ENABLE ALWAYS;
ALTER EVENT TRIGGER {name}_drop ENABLE ALWAYS;
ALTER EVENT TRIGGER {name}_rewrite ENABLE ALWAYS;
