-- Removes the schema of cutoff.sql after the database's last installation, unless an object of the user's depends on it.
DO $remove$
BEGIN
  IF EXISTS (SELECT FROM pg_catalog.pg_namespace WHERE nspname = 'tidemark_cutoff' AND pg_catalog.pg_has_role(nspowner, 'USAGE'))
    AND NOT EXISTS (SELECT FROM pg_catalog.pg_event_trigger WHERE evtname ~ '^tidemark_[0-9a-f]+_[0-9]+_end$') THEN
    {silence_triggers}
    DROP FUNCTION IF EXISTS tidemark_cutoff.create, tidemark_cutoff.drop, tidemark_cutoff.announce;
    DROP SCHEMA tidemark_cutoff;
  END IF;
EXCEPTION WHEN dependent_objects_still_exist THEN
  NULL;
END $remove$;
