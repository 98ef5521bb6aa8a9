DO $superseded$
DECLARE
  routine regprocedure;
BEGIN
  FOR routine IN
    SELECT p.oid FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
    WHERE proname = '_tm_superseded_' || p.oid AND nspname ^@ 'tidemark' AND pg_has_role(proowner, 'USAGE')
  LOOP
    BEGIN
      EXECUTE format('DROP ROUTINE %s', routine);
    EXCEPTION WHEN dependent_objects_still_exist THEN
      NULL; -- A view that waits for a closed table, or a user's own, still calls it.
    END;
  END LOOP;
END $superseded$;
