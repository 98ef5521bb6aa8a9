-- Fails if a stranger holds one of the names, or could still take one that a step is about to use.
CREATE FUNCTION tidemark.check_names(claims json) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  holder record;
BEGIN
  FOR holder IN {holders} LOOP
    IF holder.stranger THEN
      RAISE '% on the replica belongs to %, and is not the source''s', holder.description, holder.role
        USING ERRCODE = '42501';
    ELSIF holder.required AND holder.description IS NULL THEN
      RAISE 'it needs %, which is missing', format('%I.%I', holder.schema, holder.name) USING ERRCODE = '42704';
    END IF;
  END LOOP;
END $$;
