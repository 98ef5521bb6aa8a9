-- The body of DefinerFunctionReader's function. The planner inlines the SQL functions in a table's indexes, and their
-- bodies may have names that only the database's usual search path finds. The session keeps the inlined expressions,
-- so that path is needed for one empty query, and the real one does not run under it.
DECLARE
  own_path text := current_setting('search_path');
  trial text := 'SELECT FROM ONLY ' || {relation} || ' LIMIT 0';
BEGIN
  BEGIN
    EXECUTE trial;
  EXCEPTION WHEN undefined_function OR undefined_object OR undefined_table THEN
    PERFORM set_config('search_path', NULL, true);
    EXECUTE trial;
    PERFORM pg_catalog.set_config('search_path', own_path, true);
  END;
  RETURN QUERY EXECUTE query;
END
