-- The gate makes new ones, under other names; see ProbeSession.
DO $$
DECLARE
  probe regclass;
BEGIN
  FOR probe IN
    SELECT oid FROM pg_class
    WHERE relnamespace = 'tidemark_data'::regnamespace AND relkind = 'f' AND relname ~ '^tidemark_probe_[0-9]+$'
  LOOP
    EXECUTE format('DROP FOREIGN TABLE %s', probe);
  END LOOP;
END $$;
