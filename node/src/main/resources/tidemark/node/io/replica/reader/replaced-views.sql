-- Views that have lost their name while a reader had them locked; see move_aside(). A session need not notice that
-- before its transaction ends, and would show later rows by the old definition. So the guard refuses it those.
-- "since" is the first LSN for which the view is wrong. No transaction that began after "noticed" can have reached it.
CREATE TABLE tidemark.replaced_views (view regclass NOT NULL, since int8 NOT NULL, noticed timestamptz NOT NULL DEFAULT 'infinity')
  WITH (vacuum_truncate = off);

CREATE FUNCTION tidemark.refuse_replaced_views() RETURNS void LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  IF EXISTS (
    SELECT FROM tidemark.replaced_views
    WHERE CASE WHEN since <= tidemark.lsn() THEN view::oid IN (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid()) END)
  THEN
    RAISE 'a view that this transaction has read has been replaced since' USING ERRCODE = '40001',
      HINT = 'Try again, in a new transaction. One with REPEATABLE READ can go on.';
  END IF;
END $$;
GRANT EXECUTE ON FUNCTION tidemark.refuse_replaced_views TO PUBLIC;
