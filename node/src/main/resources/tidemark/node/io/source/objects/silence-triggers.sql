-- Keeps the user's event triggers from firing in the rest of this transaction, as far as the role and the release
-- allow.
DO $silence$
BEGIN
  BEGIN
    PERFORM pg_catalog.set_config('event_triggers', 'off', true);
    RETURN;
  EXCEPTION WHEN undefined_object OR insufficient_privilege THEN
    NULL;
  END;
  BEGIN
    PERFORM pg_catalog.set_config('session_replication_role', 'replica', true);
  EXCEPTION WHEN insufficient_privilege THEN
    NULL;
  END;
  IF EXISTS (
    SELECT FROM pg_catalog.pg_event_trigger
    WHERE evtname !~ '^tidemark_[0-9a-f]{12}_'
      AND evtenabled IN (
        'A', CASE pg_catalog.current_setting('session_replication_role') WHEN 'replica' THEN 'R' ELSE 'O' END)) THEN
    PERFORM pg_catalog.set_config('search_path', {trigger_path}, true);
  END IF;
END $silence$;
