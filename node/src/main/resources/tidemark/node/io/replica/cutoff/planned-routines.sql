-- A plan keeps the text of a routine that it has inlined, and a transaction need not notice a new text before it ends. On the
-- source, a deployment that locks its tables waits for such readers. Here their tables refuse the later rows.

-- Rises in each transaction that replaces a routine, to the time in microseconds. The number is in this text, so that a session
-- notices it together with the routine. It has to be inlined: only then does every plan that has it depend on it.
CREATE FUNCTION tidemark.routines_version() RETURNS int8 LANGUAGE sql STABLE PARALLEL SAFE AS 'SELECT 0';

CREATE FUNCTION tidemark_data.raise_routines_version() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('tidemark.routines_raised_in', true) IS DISTINCT FROM pg_current_xact_id()::text THEN
    EXECUTE format(
      'CREATE OR REPLACE FUNCTION tidemark.routines_version() RETURNS int8 LANGUAGE sql STABLE PARALLEL SAFE AS %L',
      'SELECT ' || greatest(tidemark.routines_version() + 1, (date_part('epoch', clock_timestamp()) * 1e6)::int8));
    PERFORM set_config('tidemark.routines_raised_in', pg_current_xact_id()::text, true);
  END IF;
END $$;

-- The version as the snapshot has it. Readers may have no right to pg_proc.
CREATE VIEW tidemark.routines_of_snapshot AS
SELECT substr(prosrc, 8)::int8 AS seen FROM pg_proc WHERE oid = 'tidemark.routines_version'::regproc;

-- Not truly IMMUTABLE: the planner calls it. The session may have noticed a version only after the planner had inlined a
-- routine, so the snapshot's counts too. Such a plan is made anew by the next transaction, so this notes which one it is.
CREATE FUNCTION tidemark.routines_planning(noticed int8) RETURNS int8[] LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE SECURITY DEFINER AS $$
BEGIN
  RETURN ARRAY[noticed, (TABLE tidemark.routines_of_snapshot), date_part('epoch', now()) * 1e6]::int8[];
END $$;

CREATE FUNCTION tidemark_data.discard_plans() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  DISCARD PLANS;
END $$;

-- Part of each view's guard. PostgreSQL can keep a plan for good if the change came while it made that. So one that a much
-- later transaction still has is discarded. Not sooner, since a parallel query cannot do that.
CREATE FUNCTION tidemark.require_planned_routines(planned int8[]) RETURNS bool LANGUAGE plpgsql STABLE PARALLEL SAFE SECURITY DEFINER AS $$
DECLARE
  missed int8;
BEGIN
  SELECT seen INTO missed FROM tidemark.routines_of_snapshot
  WHERE seen > planned[1] OR seen > planned[2] AND planned[3] = (date_part('epoch', now()) * 1e6)::int8;
  IF FOUND THEN
    PERFORM tidemark_data.discard_plans() WHERE now() > to_timestamp(missed / 1e6 + 5);
    RAISE 'a function has been replaced since this statement was planned' USING ERRCODE = '40001',
      HINT = 'Try again, in a new transaction.';
  END IF;
  RETURN true;
END $$;
GRANT EXECUTE ON FUNCTION tidemark.routines_version, tidemark.routines_planning, tidemark.require_planned_routines TO PUBLIC;
