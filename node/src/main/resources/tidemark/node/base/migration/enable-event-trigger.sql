-- One that an administrator has disabled stays so.
BEGIN
  IF {name} = ANY (string_to_array(current_setting('tidemark.new_triggers'), ',')) THEN
    EXECUTE {statement};
  END IF;
END
