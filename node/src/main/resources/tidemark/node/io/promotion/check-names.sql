-- Fails if a stranger holds one of the names, or could still take one that a step is about to use.
-- If the holders have to "stay", it also fails if the step's first call found others: once an object has
-- been given an owner, that no longer shows who made it.
CREATE FUNCTION tidemark.check_names(claims json, stay bool) RETURNS void
  LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  holder record;
  held oid[] := '{}';
BEGIN
  FOR holder IN {holders} ORDER BY id LOOP
    held := held || holder.id;
    IF holder.stranger THEN
      RAISE '% on the replica belongs to %, and is not the source''s', pg_describe_object(holder.catalog, holder.id, 0), holder.role
        USING ERRCODE = '42501';
    ELSIF holder.required AND holder.id IS NULL THEN
      RAISE 'it needs %, which is missing', format('%I.%I', holder.schema, holder.name) USING ERRCODE = '42704';
    END IF;
  END LOOP;
  IF stay THEN
    IF current_setting('tidemark.holders', true) NOT IN ('', held::text) THEN
      RAISE 'another object has taken its name meanwhile' USING ERRCODE = '42501';
    END IF;
    PERFORM set_config('tidemark.holders', CASE WHEN current_setting('tidemark.holders', true) <> '' THEN '' ELSE held::text END, true);
  END IF;
END $$;
