-- Makes $1 and $2 the LIKE patterns of "include" and "exclude". Returns whether they are new.
DECLARE
  everything boolean := $1 = '{%}' AND $2 = '{}';
  body text := 'SELECT ' || CASE WHEN everything THEN 'true' ELSE format({is_selected_format}, $1, $2) END;
BEGIN
  IF EXISTS (SELECT FROM pg_proc WHERE oid = '{name}.is_selected'::regproc AND prosrc = body) THEN
    RETURN false;
  END IF;
  PERFORM {name}.run_own_ddl(
    format(
      'CREATE OR REPLACE FUNCTION {name}.is_selected(oid) RETURNS boolean LANGUAGE sql STABLE AS %L;'
      'CREATE OR REPLACE FUNCTION {name}.selects_everything() RETURNS boolean LANGUAGE sql STABLE AS %L',
      body, 'SELECT ' || everything),
    true);
  RETURN true;
END
