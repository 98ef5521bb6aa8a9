-- An LSN does not say which history it is from, and a restored source gives out LSNs that the replica has passed. So a
-- wait that has reached its LSN notifies the gate, in the transaction "asking", and the gate asks the source. Returns
-- whether it has. A number from the future is from a restored dump.
-- It fails at once if capture refuses the source. A stale status counts for that, while the server stands at its LSN.
CREATE FUNCTION tidemark.is_wait_confirmed(asking xid8) RETURNS bool LANGUAGE plpgsql STABLE SECURITY DEFINER
  SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF to_regclass('tidemark.promotion') IS NOT NULL OR to_regclass('tidemark.consistent') IS NULL THEN
    RETURN true;
  ELSIF EXISTS (
    SELECT FROM tidemark_data.posted_status
    WHERE CASE WHEN strpos(document COLLATE "C", '"refused"') > 0 THEN (document::json #>> '{source,refused}')::bool
      AND (EXISTS (SELECT FROM tidemark_data.fresh_status)
        OR (document::json ->> 'consistent_lsn')::pg_lsn IN (SELECT '0/0'::pg_lsn + lsn FROM tidemark.consistent)) END) THEN
    RAISE 'the replica does not follow the source' USING ERRCODE = '40001',
      DETAIL = 'The source may have been restored, so an LSN that the replica has passed may be that of a write which it lacks.',
      HINT = 'See "tidemark status".';
  END IF;
  RETURN EXISTS (
    SELECT FROM tidemark_data.confirmed_waits WHERE asking < below AND below <= pg_snapshot_xmax(pg_current_snapshot()));
END $$;
GRANT EXECUTE ON FUNCTION tidemark.is_wait_confirmed TO PUBLIC;

-- For reading one's own writes. It is a procedure so that it can commit: a function would keep the snapshot
-- of its statement, which never sees the LSN move, and the rest of that statement would read from before it.
-- It commits before it first looks, so that in a transaction block it always fails, and not only when it is early.
CREATE PROCEDURE tidemark.wait_for_lsn(lsn pg_lsn, timeout interval DEFAULT '30 s') LANGUAGE plpgsql AS $$
DECLARE
  deadline pg_catalog.timestamptz := pg_catalog.clock_timestamp() OPERATOR(pg_catalog.+) timeout;
  pause pg_catalog.float8 := 0.001;
  seen pg_catalog.pg_lsn;
  asking pg_catalog.xid8;
  ask_at pg_catalog.timestamptz := '-infinity';
BEGIN
  IF lsn IS NULL THEN
    RAISE 'the LSN to wait for is null' USING ERRCODE = '22004';
  END IF;
  LOOP
    COMMIT;
    seen := tidemark.consistent_lsn();
    -- A position in the source's WAL has no era (see LsnEra), and an LSN that a reader has seen may have one.
    IF lsn OPERATOR(pg_catalog.<) '1000000/0' THEN
      seen := pg_catalog.pg_lsn(pg_catalog.mod(seen OPERATOR(pg_catalog.-) '0/0'::pg_catalog.pg_lsn, 72057594037927936));
    END IF;
    EXIT WHEN seen OPERATOR(pg_catalog.>=) lsn;
    IF pg_catalog.clock_timestamp() OPERATOR(pg_catalog.>=) deadline THEN
      RAISE 'the replica has not reached % in time', lsn USING ERRCODE = '57014',
        DETAIL = pg_catalog.format('The consistent LSN is %s.', seen), HINT = 'See "tidemark status".';
    END IF;
    PERFORM pg_catalog.pg_sleep(pause);
    pause := least(pause OPERATOR(pg_catalog.*) 1.25, 0.05);
  END LOOP;

  -- A call with no time to spare still gets its answer.
  deadline := greatest(deadline, pg_catalog.clock_timestamp() OPERATOR(pg_catalog.+) '1 s'::pg_catalog.interval);
  pause := 0.001;
  WHILE NOT tidemark.is_wait_confirmed(asking) LOOP
    IF pg_catalog.clock_timestamp() OPERATOR(pg_catalog.>=) deadline THEN
      RAISE 'the replica has reached %, but Tidemark has not confirmed in time that it follows the source', lsn
        USING ERRCODE = '57014', HINT = 'See "tidemark status".',
          DETAIL = 'A source that has been restored gives out LSNs that the replica has passed.';
    ELSIF pg_catalog.clock_timestamp() OPERATOR(pg_catalog.>=) ask_at THEN
      asking := coalesce(asking, pg_catalog.pg_current_xact_id());
      ask_at := pg_catalog.clock_timestamp() OPERATOR(pg_catalog.+) '200 ms'::pg_catalog.interval;
      NOTIFY tidemark_wait;
      COMMIT;
    END IF;
    PERFORM pg_catalog.pg_sleep(pause);
    pause := least(pause OPERATOR(pg_catalog.*) 1.25, 0.05);
    COMMIT;
  END LOOP;
END $$;
GRANT EXECUTE ON PROCEDURE tidemark.wait_for_lsn TO PUBLIC;
