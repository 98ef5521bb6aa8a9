-- In the view of a table that has changed since the first copy. DDL is not seen through a reader's
-- snapshot, so one from before the change would show the table wrongly. A closed table is readable never.
CREATE FUNCTION tidemark.readable(name text, since int8) RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  IF EXISTS (SELECT FROM tidemark.consistent WHERE lsn OPERATOR(pg_catalog.>=) since) THEN
    RETURN true;
  ELSIF since OPERATOR(pg_catalog.=) 9223372036854775807 THEN
    RAISE 'table % is being copied again', name USING ERRCODE = '40001',
      DETAIL = 'Its rows changed on the source in a way that the log does not show, or "tidemark resync" asked for it.',
      HINT = 'Try again later. "tidemark status" shows how far it is.';
  END IF;
  RAISE 'table % has been changed or truncated since this snapshot', name USING ERRCODE = '40001',
    HINT = 'Try again, in a new transaction.';
END $$;
