-- Drops our empty schemas that the source no longer has. One that has never held a table's view was made for a type or
-- a routine, or by hand. It stays if it has a comment, or if another role has any right in it.
DECLARE
  former regnamespace;
BEGIN
  FOR former IN
    SELECT oid FROM pg_namespace n
    WHERE nspname NOT IN (SELECT json_array_elements_text({lasting}::json)::name)
      AND nspname !~ '^(pg_|tidemark|public$|information_schema$)' AND pg_get_userbyid(nspowner) = current_user
      AND (EXISTS (SELECT FROM tidemark_data.view_schema WHERE schema = n.oid AND name = nspname)
        OR obj_description(oid, 'pg_namespace') IS NULL AND NOT EXISTS (SELECT FROM aclexplode(nspacl) WHERE grantee <> nspowner))
  LOOP
    BEGIN
      EXECUTE format('DROP SCHEMA %s', former);
    EXCEPTION WHEN dependent_objects_still_exist THEN
    END;
  END LOOP;
END
