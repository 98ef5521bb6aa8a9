CREATE FUNCTION audit.record() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  callers text;
BEGIN
  GET DIAGNOSTICS callers = PG_CONTEXT;
  IF current_setting('application_name') !~ '^fuzz' OR callers ~ 'tidemark' THEN
    RAISE LOG 'audit of foreign DDL: %', tg_tag;
  ELSIF current_query() !~ 'CONCURRENTLY' AND callers !~ 'SQL statement.*audit[.]log' THEN
    %ACTION%;
  END IF;
END $$
