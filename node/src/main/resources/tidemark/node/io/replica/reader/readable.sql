-- Tells this database from a copy of it on the same server. One made with TEMPLATE has another OID, and one restored
-- from a dump has others for its collations; see schemas.sql.
CREATE FUNCTION tidemark.incarnation() RETURNS oid[] LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  RETURN ARRAY[(SELECT oid FROM pg_database WHERE datname = current_database()),
    to_regcollation('tidemark._tm_incarnation')::oid, -- No snapshot hides this one. Readers may not name the other.
    (SELECT oid FROM pg_collation WHERE collname = '_tm_incarnation' AND collnamespace = to_regnamespace('tidemark_data'))];
END $$;

-- A row which says that the server has all that was published can be copied, or come back with an old disk. It counts
-- only in the database where it was written, and until the server next starts.
CREATE FUNCTION tidemark.holds_here(since timestamptz, made_in oid[]) RETURNS boolean LANGUAGE sql STABLE PARALLEL SAFE
  RETURN since = pg_postmaster_start_time() AND made_in = tidemark.incarnation();
GRANT EXECUTE ON FUNCTION tidemark.incarnation, tidemark.holds_here TO PUBLIC;

-- Called in the view of a table that has changed since the initial sync. DDL ignores a reader's snapshot, so a snapshot
-- from before the change would show the table wrongly. For a closed table, "since" is the largest int8.
CREATE FUNCTION tidemark.readable(name text, since int8) RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  IF tidemark.lsn() OPERATOR(pg_catalog.>=) since THEN
    IF EXISTS (TABLE tidemark.displaced) THEN
      PERFORM tidemark.refuse_contested(c.schema, c.name, c.aside) FROM tidemark.contested_names c WHERE concat(c.schema, '.', c.name) = readable.name;
    END IF;
    RETURN true;
  ELSIF since OPERATOR(pg_catalog.=) 9223372036854775807 THEN
    RAISE 'table % is closed until it has been resynced', name
      USING ERRCODE = '40001',
        DETAIL = 'Tidemark could not follow a change to it or to one of its partitions, '
          'or "tidemark resync" was run for it.',
        HINT = 'Try again later. "tidemark status" and the view tidemark.closed_tables give the reason and the fix.';
  ELSIF current_setting('tidemark.as_of', true) <> '' THEN
    RETURN CASE WHEN tidemark.is_left_to_shards(since) THEN true ELSE tidemark.refuse_changed_since_cutoff(name) END;
  END IF;
  RAISE 'table % has been changed or truncated since this snapshot', name USING ERRCODE = '40001',
    HINT = 'Try again, in a new transaction.';
END $$;

-- Has a row while the server lacks the source's definitions of the LSNs between these two; see DefinitionFollower.
CREATE TABLE tidemark.unfollowed (above int8 NOT NULL, below int8 NOT NULL) WITH (vacuum_truncate = off);

CREATE FUNCTION tidemark.require_followed(above int8, below int8) RETURNS void LANGUAGE plpgsql STABLE PARALLEL SAFE
  SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF EXISTS (SELECT FROM tidemark.consistent WHERE lsn > above AND lsn < below) THEN
    RAISE 'the replica is catching up with the source''s definitions' USING ERRCODE = '40001',
      DETAIL = 'It does not yet have the views, routines and grants of its consistent LSN.',
      HINT = 'Try again shortly, in a new transaction. If this lasts, see "tidemark status".';
  END IF;
END $$;
GRANT EXECUTE ON FUNCTION tidemark.require_followed TO PUBLIC;

-- One row: what consistent_lsn() adds to the source's WAL position; see LsnEra.
CREATE TABLE tidemark.lsn_offset AS SELECT 0::int8 AS bytes;

-- Not truly IMMUTABLE: the planner calls it once, and the plan keeps the result. The consistent LSN only grows,
-- so it stays a lower bound wherever the plan runs under a later snapshot. guard() refuses any other,
-- and an open cursor, which may yet run the plan under its own, gets no bound. The plan may be run at any cut-off.
CREATE FUNCTION tidemark.floor() RETURNS int8 LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS $$
BEGIN
  PERFORM FROM pg_catalog.pg_cursor() WHERE name <> '' AND NOT name ^@ 'tidemark.as_of ' LIMIT 1;
  RETURN CASE WHEN FOUND AND tidemark.check_cursors() THEN 0 ELSE coalesce(least(tidemark.lsn(), tidemark.oldest_cutoff()), 0) END;
END $$;

-- Called once by the planner, like floor(). It only picks between two plans, both right under any snapshot.
CREATE FUNCTION tidemark.is_long_transaction() RETURNS boolean LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS $$
BEGIN
  RETURN pg_catalog.clock_timestamp() OPERATOR(pg_catalog.-) pg_catalog.now() OPERATOR(pg_catalog.>) interval '5 s'
    OR tidemark.oldest_cutoff() IS NOT NULL;
END $$;

CREATE FUNCTION tidemark.refuse_newer_plan() RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  RAISE 'this statement was planned under a later snapshot'
    USING ERRCODE = '40001', HINT = 'Run DISCARD PLANS, and try again.';
END $$;

-- What a view selects from while its storage is changing under it, or while it has none.
CREATE FUNCTION tidemark_data.refusal() RETURNS SETOF record LANGUAGE plpgsql STABLE AS $$
BEGIN
  RAISE 'a table has been changed or truncated since this snapshot'
    USING ERRCODE = '40001', HINT = 'Try again, in a new transaction.';
END $$;
