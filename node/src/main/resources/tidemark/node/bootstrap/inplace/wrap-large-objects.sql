-- No privilege binds a superuser, and a large object has no trigger. But every client finds the functions that create
-- one by their names. So the built-in ones move to a schema that no dump has, and others take their names.
DO $$
DECLARE
  f record;
BEGIN
  FOR f IN
    SELECT proname, oidvectortypes(proargtypes) AS types,
      (SELECT string_agg('$' || n, ', ') FROM generate_series(1, pronargs) n) AS arguments
    FROM pg_proc
    WHERE oid < 16384 AND pronamespace = 'pg_catalog'::regnamespace
      AND proname IN ('lo_creat', 'lo_create', 'lo_from_bytea', 'lo_import')
  LOOP
    EXECUTE format(
      $wrapper$
      ALTER FUNCTION pg_catalog.%1$I(%2$s) SET SCHEMA information_schema;
      CREATE FUNCTION pg_catalog.%1$I(%2$s) RETURNS oid LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $body$
      BEGIN
        IF current_setting('tidemark.own_session', true) IS DISTINCT FROM 'on'
          AND (nullif(current_setting('tidemark.allow_own_data', true), '')::bool IS NOT TRUE
            OR to_regnamespace('tidemark_switchover') IS NOT NULL)
        THEN
          RAISE 'this database is no longer the primary' USING ERRCODE = '25006',
            HINT = 'For a large object that only this replica has, run SET tidemark.allow_own_data = on after the switchover.';
        END IF;
        RETURN information_schema.%1$I(%3$s);
      END $body$;
      REVOKE ALL ON FUNCTION pg_catalog.%1$I(%2$s) FROM PUBLIC
      $wrapper$, f.proname, f.types, f.arguments);
  END LOOP;
END $$
