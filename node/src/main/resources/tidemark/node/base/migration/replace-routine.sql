-- A function whose signature has changed cannot be replaced, and views may still call it. So it gets another name.
-- Replacing a function gives its row another place.
DECLARE
  earlier tid[] := ARRAY(
    SELECT ctid FROM pg_proc
    WHERE proname = split_part({name}, '.', 2)::name AND pronamespace = to_regnamespace(split_part({name}, '.', 1))
      AND oid <> ALL (string_to_array(current_setting('tidemark.reinstalled'), ',')::oid[]));
  routine oid;
  fits bool := true;
BEGIN
  BEGIN
    EXECUTE {statement};
  EXCEPTION WHEN invalid_function_definition OR wrong_object_type THEN
    fits := false;
  END;
  FOR routine IN SELECT oid FROM pg_proc WHERE ctid = ANY (earlier) LOOP
    EXECUTE format('ALTER ROUTINE %s RENAME TO _tm_superseded_%s', routine::regprocedure, routine);
  END LOOP;
  IF NOT fits THEN
    EXECUTE {statement};
  END IF;
  -- So that a later function of the same name does not supersede this one.
  PERFORM set_config('tidemark.reinstalled', concat_ws(',', current_setting('tidemark.reinstalled'), string_agg(oid::text, ',')), true)
  FROM pg_proc
  WHERE proname = split_part({name}, '.', 2)::name AND pronamespace = to_regnamespace(split_part({name}, '.', 1));
  PERFORM set_config({created}, 'off', true);
END
