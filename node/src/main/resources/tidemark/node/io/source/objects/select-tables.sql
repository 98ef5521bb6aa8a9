-- Makes $1 and $2 the LIKE patterns of "include" and "exclude", and $3 the entries of "accept". Returns whether they are new.
DECLARE
  everything boolean := $1 = '{%}' AND $2 = '{}';
  body text := 'SELECT ' || CASE WHEN everything THEN 'true' ELSE format({is_selected_format}, $1, $2) END;
  accepted text := format('SELECT %L::text[]', $3);
BEGIN
  IF EXISTS (SELECT FROM pg_proc WHERE oid = '{name}.is_selected'::regproc AND prosrc = body)
      AND {name}.accepted() IS NOT DISTINCT FROM $3 THEN
    RETURN false;
  END IF;
  PERFORM {name}.run_own_ddl(
    format(
      'CREATE OR REPLACE FUNCTION {name}.is_selected(oid) RETURNS boolean LANGUAGE sql STABLE AS %L;'
      'CREATE OR REPLACE FUNCTION {name}.selects_everything() RETURNS boolean LANGUAGE sql STABLE AS %L;'
      'CREATE OR REPLACE FUNCTION {name}.accepted() RETURNS text[] LANGUAGE sql STABLE AS %L',
      body, 'SELECT ' || everything, accepted),
    true);
  RETURN true;
END
