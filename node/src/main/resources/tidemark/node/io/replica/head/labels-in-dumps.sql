-- A restore makes indexes and partition keys with the usual labels, and then refreshes this view. See label-functions.sql.
CREATE FUNCTION tidemark.label_functions() RETURNS bool LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $body$
BEGIN
  EXECUTE {labels};
  RETURN true;
END $body$;
REVOKE ALL ON FUNCTION tidemark.label_functions FROM PUBLIC;
CREATE MATERIALIZED VIEW tidemark.functions_are_labelled AS SELECT tidemark.label_functions();
SELECT tidemark.make_private('tidemark.functions_are_labelled')
