-- To replace a view takes a lock that waits for its readers. So the new definition is first compared under another name.
DECLARE
  candidate text := split_part({name}, '.', 1) || '._tm_candidate';
  is_same bool := false;
BEGIN
  PERFORM set_config({created}, (to_regclass({name}) IS NULL)::text, true);
  IF to_regclass({name}) IS NOT NULL THEN
    EXECUTE 'CREATE VIEW ' || candidate || {statement};
    SELECT pg_get_viewdef(present.oid) = pg_get_viewdef(wanted.oid)
        AND present.reloptions IS NOT DISTINCT FROM wanted.reloptions INTO is_same
    FROM pg_class present, pg_class wanted WHERE present.oid = to_regclass({name}) AND wanted.oid = to_regclass(candidate);
    EXECUTE 'DROP VIEW ' || candidate;
  END IF;
  IF NOT is_same THEN
    EXECUTE 'CREATE OR REPLACE VIEW ' || {name} || {statement};
  END IF;
END
