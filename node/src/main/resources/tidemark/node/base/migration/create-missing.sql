BEGIN
  EXECUTE {statement};
  PERFORM set_config({created}, 'on', true);
EXCEPTION WHEN duplicate_table OR duplicate_object OR duplicate_function THEN
  PERFORM set_config({created}, 'off', true);
END
