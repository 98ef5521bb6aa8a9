-- Drops the schemas that were made for the source's objects, and that the source no longer has, if they are empty.
DECLARE
  former regnamespace;
BEGIN
  FOR former IN
    SELECT DISTINCT n.oid FROM tidemark_data.view_schema JOIN pg_namespace n ON n.oid = schema
    WHERE nspname = name AND nspname <> 'public' AND pg_get_userbyid(nspowner) = current_user
      AND nspname NOT IN (SELECT json_array_elements_text({lasting}::json)::name)
  LOOP
    BEGIN
      EXECUTE format('DROP SCHEMA %s', former);
    EXCEPTION WHEN dependent_objects_still_exist THEN
    END;
  END LOOP;
END
