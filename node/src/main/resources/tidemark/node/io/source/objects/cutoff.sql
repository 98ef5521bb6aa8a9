-- Names the calling transaction's commit, for so long; see SchemaChange.Cutoff. Without a time it drops that name.
CREATE FUNCTION {name}.announce_cutoff(name text, keep interval, moves_no_name bool DEFAULT false) RETURNS void
  LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $body$
DECLARE
  calls int := coalesce(nullif(current_setting('{name}.cutoffs', true), '')::int, 0) + 1;
  moment timestamptz := clock_timestamp();
BEGIN
  -- One that has lost its name is dropped as "name@LSN", which is longer.
  IF (name COLLATE "C" ~ '^[ -~]+$' AND length(name) < CASE WHEN keep IS NULL THEN 82 ELSE 64 END
      AND name COLLATE "C" !~ '^[0-9A-F]+/[0-9A-F]+$') IS NOT TRUE THEN
    RAISE 'a cut-off cannot have the name "%"', left(name, 100) USING ERRCODE = '22023',
      HINT = 'Use 1 to 63 printable ASCII characters that do not form an LSN.';
  ELSIF keep NOT BETWEEN '1 s' AND '100 years' THEN
    RAISE 'a cut-off cannot be kept for %', keep USING ERRCODE = '22023', HINT = 'Give between a second and 100 years.';
  ELSIF set_config('{name}.cutoffs', calls::text, true)::int > 100 THEN
    RAISE 'a transaction can create or drop at most 100 cut-offs' USING ERRCODE = '54000';
  ELSIF keep IS NOT NULL AND NOT moves_no_name THEN
    PERFORM {name}.require_whole_cutoff(name); -- The command names a later commit instead.
    PERFORM set_config('{name}.last_cutoff', name, true); -- For the triggers, which ask again.
  ELSIF keep IS NULL AND name = current_setting('{name}.last_cutoff', true) THEN
    PERFORM set_config('{name}.last_cutoff', '', true);
  END IF;
  PERFORM {name}.announce('Cutoff', json_build_object(
    'name', name, 'moves_no_name', moves_no_name, 'created_micros', (extract(epoch FROM moment) * 1e6)::int8,
    'expires_micros', coalesce((extract(epoch FROM moment + keep) * 1e6)::int8, 0)));
END $body$;

-- What the application calls. The schema serves all replicators of the database, and outlasts an installation, so that
-- its name and grants do.
DO $cutoffs$
BEGIN
  IF EXISTS (
    SELECT FROM pg_namespace
    WHERE nspname = 'tidemark_cutoff' AND NOT pg_has_role(nspowner, current_user, 'MEMBER')
      AND nspowner NOT IN (SELECT evtowner FROM pg_event_trigger)) THEN
    EXECUTE format('ALTER SCHEMA tidemark_cutoff RENAME TO not_tidemark_cutoff_%s', left(gen_random_uuid()::text, 8));
  ELSIF to_regnamespace('tidemark_cutoff') IS NOT NULL THEN
    RETURN;
  END IF;
  CREATE SCHEMA tidemark_cutoff;

  -- Only an administrator can make an event trigger, so these schemas are no impostor's.
  CREATE FUNCTION tidemark_cutoff.announce(name text, keep interval) RETURNS void
    LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $body$
  DECLARE
    routine regproc;
  BEGIN
    FOR routine IN
      SELECT oid FROM pg_proc
      WHERE proname = 'announce_cutoff' AND pronamespace IN (
        SELECT (SELECT pronamespace FROM pg_proc WHERE oid = evtfoid) FROM pg_event_trigger
        WHERE evtname ~ '^tidemark_[0-9a-f]+_[0-9]+_end$')
    LOOP
      EXECUTE format('SELECT %s($1, $2)', routine) USING name, keep;
    END LOOP;
    IF NOT FOUND THEN
      RAISE 'Tidemark does not replicate this database' USING ERRCODE = '55000';
    END IF;
  END $body$;
  CREATE FUNCTION tidemark_cutoff.create(name text, keep interval DEFAULT '30 days') RETURNS void
    LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
    RETURN tidemark_cutoff.announce(name, coalesce(keep, '0'));
  CREATE FUNCTION tidemark_cutoff.drop(name text) RETURNS void
    LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp RETURN tidemark_cutoff.announce(name, NULL);
  {make_cutoff_private}
END $cutoffs$;
