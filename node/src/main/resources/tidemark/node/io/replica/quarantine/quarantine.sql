-- The tables and parents to which this server could not apply a change, from the commit _tm_from on. _tm_to is the
-- commit that gave the table new storage. The row stays after that for as long as a promotion could go back to the old
-- storage.
CREATE TABLE tidemark_data.quarantine (
  relation int4 NOT NULL, _tm_from int8 NOT NULL, _tm_to int8 NOT NULL DEFAULT 9223372036854775807,
  noticed timestamptz NOT NULL DEFAULT clock_timestamp(), form text NOT NULL, error text NOT NULL);
CREATE UNIQUE INDEX ON tidemark_data.quarantine (relation) WHERE _tm_to = 9223372036854775807;

-- Every reader may see this view, so it leaves out the error, which may quote a row.
CREATE VIEW tidemark.quarantined AS
SELECT relation, _tm_from AS lsn FROM tidemark_data.quarantine WHERE _tm_to = 9223372036854775807;

-- Called in the view of each table and parent. A quarantine is committed before the first change is skipped, so a
-- snapshot that sees a consistent LSN at or above that change sees the quarantine too.
CREATE FUNCTION tidemark.not_quarantined(name text, relations int4[]) RETURNS boolean
  LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  IF EXISTS (SELECT FROM tidemark.quarantined
             WHERE relation OPERATOR(pg_catalog.=) ANY (relations) AND lsn OPERATOR(pg_catalog.<=) tidemark.lsn()) THEN
    RAISE 'table % is closed, because the replica could not apply a change to it', name USING ERRCODE = '40001',
      DETAIL = 'Tidemark resyncs the table automatically. All other tables are still replicated.',
      HINT = 'Try again later. "tidemark status" shows the error and what to do about it.';
  END IF;
  RETURN true;
END $$;
GRANT EXECUTE ON FUNCTION tidemark.not_quarantined TO PUBLIC;
