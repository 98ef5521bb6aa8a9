-- Ends an installation. These functions can run inside any role's SECURITY DEFINER function, so no name in them may be
-- one that the session's user controls. pg_temp comes first for types unless it is listed, and PL/pgSQL keeps the types
-- of variables from a session's first call, whoever made that.
-- fan_out() runs the caller's text, a procedure with a setting cannot commit, and at_most() and its like are called for
-- every row. Those qualify their names. take_view_back() has its path already, and another owner. routines_version() has no name in it.
DO $$
DECLARE
  routine regprocedure;
BEGIN
  FOR routine IN
    SELECT p.oid FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
    WHERE nspname IN ('tidemark', 'tidemark_data', 'tidemark_retired_views') AND prosqlbody IS NULL AND NOT proname ^@ '_tm_replaced_'
      AND proname NOT IN ('fan_out', 'wait_for_lsn', 'at_most', 'tags_show', 'bucket_of', 'take_view_back', 'routines_version')
  LOOP
    EXECUTE format('ALTER ROUTINE %s SET search_path = pg_catalog, pg_temp', routine);
  END LOOP;
END $$;
