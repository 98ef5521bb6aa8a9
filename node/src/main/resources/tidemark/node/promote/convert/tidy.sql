DO $$
DECLARE
  retired regnamespace;
BEGIN
  FOR retired IN SELECT oid FROM pg_namespace WHERE nspname ~ '^tidemark_(data$|portions$|retired_)' LOOP
    EXECUTE format('DROP SCHEMA %s CASCADE', retired);
  END LOOP;
END $$;
DROP TABLE IF EXISTS tidemark.definitions, tidemark.serving, tidemark.consistent CASCADE;
DROP FOREIGN TABLE IF EXISTS tidemark.fence CASCADE;
DROP PROCEDURE IF EXISTS tidemark.wait_for_lsn;
DROP FUNCTION IF EXISTS tidemark.guard, tidemark.guard_planning, tidemark.lsn, tidemark.floor, tidemark.lingering, tidemark.overtaken, tidemark.readable, tidemark.readable_planning, tidemark.uptime,
  tidemark.fan_out, tidemark.fanned_out, tidemark.permitted, tidemark.permitted_planning, tidemark.refuse_feeding CASCADE
