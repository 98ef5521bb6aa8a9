-- A plan keeps the text of a routine that it has inlined, and a transaction need not notice a new text before it ends. On the
-- source, a deployment that locks its tables waits for such readers. Here their tables refuse the later rows.
-- So it is with a revoked privilege. A commit is visible before other sessions learn that their caches are stale, and one
-- transaction here can publish both a REVOKE and the commits that follow it.

-- Rises in each transaction that replaces a routine or revokes a privilege, to the time in microseconds. The number is in this
-- text, so that a session notices it together with the change. It has to be inlined: only then does every plan that has it
-- depend on it.
CREATE FUNCTION tidemark.routines_version() RETURNS int8 LANGUAGE sql STABLE PARALLEL SAFE AS 'SELECT 0';

-- The last version that has revoked something on a view. Two more rows concern all readers: 0 is for a replaced routine, and
-- 1 for a revocation on a schema or routine.
CREATE TABLE tidemark_data.raised_for (view oid PRIMARY KEY, version int8 NOT NULL) WITH (vacuum_truncate = off);

CREATE FUNCTION tidemark_data.raise_routines_version() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM tidemark_data.raise_version_for(0);
END $$;

CREATE FUNCTION tidemark_data.raise_version_for(concerned oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('tidemark.routines_raised_in', true) IS DISTINCT FROM pg_current_xact_id()::text THEN
    EXECUTE format(
      'CREATE OR REPLACE FUNCTION tidemark.routines_version() RETURNS int8 LANGUAGE sql STABLE PARALLEL SAFE AS %L',
      'SELECT ' || greatest(tidemark.routines_version() + 1, (date_part('epoch', clock_timestamp()) * 1e6)::int8));
    PERFORM set_config('tidemark.routines_raised_in', pg_current_xact_id()::text, true);
    DELETE FROM tidemark_data.raised_for WHERE view > 1 AND NOT EXISTS (SELECT FROM pg_class WHERE oid = view);
  END IF;
  INSERT INTO tidemark_data.raised_for AS r SELECT concerned, seen FROM tidemark.routines_of_snapshot
  ON CONFLICT (view) DO UPDATE SET version = excluded.version WHERE r.version <> excluded.version;
END $$;

-- Changes the grants that come from the source. No statement can have been planned for an object that is new, and a
-- routine that runs as its caller shows no rows of its own.
CREATE FUNCTION tidemark_data.follow_grants(f tidemark_data.followed, id oid, grants jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM tidemark_data.change_grants(f.kind, id, f.granted, grants);
  IF tidemark_data.grants_except(f.granted, grants) = '[]' THEN
    RETURN;
  ELSIF f.kind IN ('TABLE', 'VIEW') THEN
    PERFORM tidemark_data.raise_version_for(id) WHERE id IS NOT NULL;
  ELSIF f.made_name IS NOT NULL AND (f.kind = 'SCHEMA' OR (SELECT prosecdef FROM pg_proc WHERE oid = id)) THEN
    PERFORM tidemark_data.raise_version_for(1);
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
  known int8 := least(planned[1], CASE planned[3] WHEN (date_part('epoch', now()) * 1e6)::int8 THEN planned[2] END);
  missed tidemark_data.raised_for;
BEGIN
  IF NOT EXISTS (SELECT FROM tidemark.routines_of_snapshot WHERE seen > known) THEN
    RETURN true;
  END IF;
  SELECT * INTO missed FROM tidemark_data.raised_for
  WHERE version > known AND (view <= 1 OR view IN (SELECT tidemark_data.locked_by_reader())) ORDER BY view LIMIT 1;
  IF FOUND THEN
    PERFORM tidemark_data.discard_plans() WHERE now() > to_timestamp(missed.version / 1e6 + 5);
    RAISE '% since this statement was planned',
      CASE missed.view WHEN 0 THEN 'a function has been replaced' ELSE 'a privilege has been revoked' END
      USING ERRCODE = '40001', HINT = 'Try again, in a new transaction.';
  END IF;
  RETURN true;
END $$;
GRANT EXECUTE ON FUNCTION tidemark.routines_version, tidemark.routines_planning, tidemark.require_planned_routines TO PUBLIC;
