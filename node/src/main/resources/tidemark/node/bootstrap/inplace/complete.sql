-- The functions that the statements of unpromoted.sql call.

CREATE OR REPLACE FUNCTION pg_temp.comment_on_array(name text, note text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF to_regclass(name) IS NOT NULL THEN
    EXECUTE format('COMMENT ON TYPE %s[] IS %L', to_regclass(name), note);
  END IF;
END $$;

-- No command renames an inherited constraint.
CREATE OR REPLACE FUNCTION pg_temp.name_not_nulls(name text, columns name[], names name[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  target regclass := to_regclass(name);
BEGIN
  -- One may have got another's name by default.
  UPDATE pg_constraint c SET conname = 'not_null_' || c.oid FROM pg_attribute
  WHERE attrelid = target AND conrelid = target AND contype = 'n' AND conkey[1] = attnum
    AND attname = ANY (columns) AND conname = ANY (names);
  UPDATE pg_constraint SET conname = wanted
  FROM unnest(columns, names) given(attname, wanted) JOIN pg_attribute USING (attname)
  WHERE attrelid = target AND conrelid = target AND contype = 'n' AND conkey[1] = attnum
    AND wanted NOT IN (SELECT conname FROM pg_constraint WHERE conrelid = target);
END $$;

-- ALTER DOMAIN ... SET NOT NULL would scan every table that has the domain, and fails if an array or a composite type has it.
CREATE OR REPLACE FUNCTION pg_temp.forbid_nulls(name text, stand_in name, wanted name) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  target regtype := to_regtype(name);
  proof oid := (SELECT oid FROM pg_constraint WHERE contypid = target AND conname = stand_in AND contype = 'c' AND convalidated);
BEGIN
  IF proof IS NULL THEN
    RETURN;
  ELSIF current_setting('server_version_num')::int >= 170000 THEN
    UPDATE pg_constraint SET contype = 'n', conbin = NULL, conname = wanted WHERE oid = proof;
  ELSE
    EXECUTE format('ALTER DOMAIN %s DROP CONSTRAINT %I', target, stand_in);
  END IF;
  UPDATE pg_type SET typnotnull = true WHERE oid = target;
END $$;
