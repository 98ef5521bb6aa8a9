-- Waiting longer would queue the source's own DDL behind us. It is tried again.
SET LOCAL lock_timeout = '5s';

CREATE SCHEMA {name};
COMMENT ON SCHEMA {name} IS {purpose};
GRANT USAGE ON SCHEMA {name} TO PUBLIC;

CREATE FUNCTION {name}.fingerprint() RETURNS text LANGUAGE sql STABLE
  SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off SET jit = off SET standard_conforming_strings = on
  AS {fingerprint};

CREATE FUNCTION {name}.watch() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER
  SET search_path = pg_catalog, pg_temp SET jit = off SET standard_conforming_strings = on
  AS {watch};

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

REVOKE ALL ON FUNCTION {name}.lock_briefly, {name}.admit, {name}.withdraw FROM PUBLIC;

DO {publish};

CREATE EVENT TRIGGER {name}_end ON ddl_command_end EXECUTE FUNCTION {name}.watch();
CREATE EVENT TRIGGER {name}_drop ON sql_drop EXECUTE FUNCTION {name}.watch();
CREATE EVENT TRIGGER {name}_rewrite ON table_rewrite EXECUTE FUNCTION {name}.watch();
ALTER EVENT TRIGGER {name}_end ENABLE ALWAYS;
ALTER EVENT TRIGGER {name}_drop ENABLE ALWAYS;
ALTER EVENT TRIGGER {name}_rewrite ENABLE ALWAYS;
