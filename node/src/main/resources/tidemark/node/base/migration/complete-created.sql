BEGIN
  IF current_setting({created})::bool THEN
    EXECUTE {statement};
  END IF;
END
