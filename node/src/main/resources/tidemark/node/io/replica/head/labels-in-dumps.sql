-- A restore makes indexes and partition keys with the usual labels, and then refreshes this view. See label-functions.sql.
CREATE FUNCTION tidemark.label_functions() RETURNS bool LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $body$
BEGIN
  EXECUTE {labels};
  RETURN true;
END $body$;
REVOKE ALL ON FUNCTION tidemark.label_functions FROM PUBLIC;
CREATE MATERIALIZED VIEW tidemark.functions_are_labelled AS SELECT tidemark.label_functions();
SELECT tidemark.make_private('tidemark.functions_are_labelled');

-- A restore makes types, and refreshes views, in the order of their schemas' names. Ours have to precede the users'.
-- No user can have taken this name.
DO $$
DECLARE
  early name := '!tidemark_' || replace(gen_random_uuid()::text, '-', '');
BEGIN
  EXECUTE format('CREATE SCHEMA %1$I; ALTER DOMAIN tidemark.coercions_are_copied SET SCHEMA %1$I;
    ALTER MATERIALIZED VIEW tidemark.functions_are_labelled SET SCHEMA %1$I', early);
  -- Default privileges may have granted it to anyone.
  PERFORM tidemark.run(
    format('REVOKE ALL ON SCHEMA %I FROM %s', early, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END))
  FROM pg_namespace, aclexplode(nspacl) WHERE nspname = early AND grantee <> nspowner;
END $$
