DO $$
DECLARE
  retired regnamespace;
BEGIN
  FOR retired IN SELECT oid FROM pg_namespace n
                 WHERE CASE WHEN nspname ~ '^tidemark_retired_\d' THEN NOT {needed_by_user}
                            ELSE nspname IN ('tidemark_data', 'tidemark_portions') END LOOP
    EXECUTE format('DROP SCHEMA %s CASCADE', retired);
  END LOOP;
  -- The former views stay if users have built on one of them.
  IF NOT EXISTS (SELECT FROM pg_class WHERE relnamespace = to_regnamespace('tidemark_retired_views')) THEN
    DROP SCHEMA IF EXISTS tidemark_retired_views CASCADE;
  END IF;
END $$;
DROP TABLE IF EXISTS tidemark.definitions, tidemark.serving, tidemark.consistent CASCADE;
DROP FOREIGN TABLE IF EXISTS tidemark.fence CASCADE;
DROP PROCEDURE IF EXISTS tidemark.wait_for_lsn;
DROP FUNCTION IF EXISTS tidemark.guard, tidemark.guard_planning, tidemark.lsn, tidemark.floor, tidemark.lingering, tidemark.overtaken, tidemark.readable, tidemark.readable_planning, tidemark.uptime,
  tidemark.complete, tidemark.fan_out, tidemark.fanned_out, tidemark.permitted, tidemark.permitted_planning, tidemark.refuse_feeding CASCADE
