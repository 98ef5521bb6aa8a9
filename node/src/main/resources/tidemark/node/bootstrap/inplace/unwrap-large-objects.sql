-- Undoes wrap-large-objects.sql.
DO $unwrap$
DECLARE
  f record;
BEGIN
  FOR f IN
    SELECT wrapper.oid, proname, pg_catalog.oidvectortypes(proargtypes) AS types
    FROM pg_catalog.pg_proc wrapper JOIN pg_catalog.pg_proc built_in USING (proname, proargtypes)
    WHERE wrapper.pronamespace = 'pg_catalog'::regnamespace AND built_in.pronamespace = 'information_schema'::regnamespace
      AND proname IN ('lo_creat', 'lo_create', 'lo_from_bytea', 'lo_import')
  LOOP
    BEGIN
      EXECUTE pg_catalog.format('DROP FUNCTION pg_catalog.%I(%s)', f.proname, f.types);
    EXCEPTION WHEN dependent_objects_still_exist THEN
      -- What uses it goes on to the built-in one, and is no longer refused.
      EXECUTE pg_catalog.regexp_replace(
        pg_catalog.pg_get_functiondef(f.oid), 'IF current_setting.*RETURN information_schema[.]', 'RETURN pg_catalog.');
      EXECUTE pg_catalog.format('ALTER FUNCTION pg_catalog.%I(%s) RENAME TO _tm_old_%s', f.proname, f.types, f.oid);
    END;
    EXECUTE pg_catalog.format('ALTER FUNCTION information_schema.%I(%s) SET SCHEMA pg_catalog', f.proname, f.types);
  END LOOP;
END $unwrap$
