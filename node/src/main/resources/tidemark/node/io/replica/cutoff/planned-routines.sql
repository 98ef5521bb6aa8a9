-- A plan keeps the text of a routine that it has inlined, and a transaction need not notice a new text before it ends. On the
-- source, a deployment that locks its tables waits for such readers. Here their tables refuse the later rows.

-- Rises in each transaction that replaces a routine. That resets the plans of every table's view. The number is in this text,
-- so that a session notices it together with the routine.
CREATE FUNCTION tidemark.routines_version() RETURNS int8 LANGUAGE sql IMMUTABLE PARALLEL SAFE AS 'SELECT 0';

CREATE FUNCTION tidemark_data.raise_routines_version() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('tidemark.routines_raised_in', true) IS DISTINCT FROM pg_current_xact_id()::text THEN
    EXECUTE format(
      'CREATE OR REPLACE FUNCTION tidemark.routines_version() RETURNS int8 LANGUAGE sql IMMUTABLE PARALLEL SAFE '
      'SET search_path = pg_catalog, pg_temp AS %L', 'SELECT ' || tidemark.routines_version() + 1);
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

-- Part of each view's guard.
CREATE FUNCTION tidemark.require_planned_routines(planned int8[]) RETURNS bool LANGUAGE plpgsql STABLE PARALLEL SAFE SECURITY DEFINER AS $$
BEGIN
  PERFORM FROM tidemark.routines_of_snapshot
  WHERE seen > planned[1] OR seen > planned[2] AND planned[3] = (date_part('epoch', now()) * 1e6)::int8;
  IF FOUND THEN
    RAISE 'a function has been replaced since this statement was planned' USING ERRCODE = '40001',
      HINT = 'Try again, in a new transaction.';
  END IF;
  RETURN true;
END $$;
GRANT EXECUTE ON FUNCTION tidemark.routines_version, tidemark.routines_planning, tidemark.require_planned_routines TO PUBLIC;
