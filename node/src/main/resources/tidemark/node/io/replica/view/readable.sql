-- Called in the view of a table that has changed since the initial sync. DDL ignores a reader's snapshot, so a snapshot
-- from before the change would show the table wrongly. For a closed table, "since" is the largest int8.
CREATE FUNCTION tidemark.readable(name text, since int8) RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  IF tidemark.lsn() OPERATOR(pg_catalog.>=) since THEN
    RETURN true;
  ELSIF since OPERATOR(pg_catalog.=) 9223372036854775807 THEN
    RAISE 'table % is closed until it has been resynced', name
      USING ERRCODE = '40001',
        DETAIL = 'Tidemark could not follow a change to it or to one of its partitions, '
          'or "tidemark resync" was run for it.',
        HINT = 'Try again later. "tidemark status" and the view tidemark.closed_tables give the reason and the fix.';
  END IF;
  RAISE 'table % has been changed or truncated since this snapshot', name USING ERRCODE = '40001',
    HINT = 'Try again, in a new transaction.';
END $$;

-- Not truly IMMUTABLE: the planner calls it once, and the plan keeps the result. The consistent LSN only grows,
-- so it stays a lower bound wherever the plan runs under a later snapshot. guard() refuses any other,
-- and an open cursor, which may yet run the plan under its own, gets no bound.
CREATE FUNCTION tidemark.floor() RETURNS int8 LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS $$
BEGIN
  PERFORM FROM pg_catalog.pg_cursor() WHERE name OPERATOR(pg_catalog.<>) '' LIMIT 1;
  RETURN CASE WHEN FOUND THEN 0 ELSE coalesce(tidemark.lsn(), 0) END;
END $$;

-- Called once by the planner, like floor(). It only picks between two plans, both right under any snapshot.
CREATE FUNCTION tidemark.is_long_transaction() RETURNS boolean LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS $$
BEGIN
  RETURN pg_catalog.clock_timestamp() OPERATOR(pg_catalog.-) pg_catalog.now() OPERATOR(pg_catalog.>) interval '5 s';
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
