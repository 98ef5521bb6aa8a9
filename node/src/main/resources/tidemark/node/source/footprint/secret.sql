-- Anyone can write a logical message into the WAL, so Tidemark signs its own with a secret.
-- The secret is the one row of a materialized view that only its owner can read. Unlike a table, such a view is in no
-- FOR ALL TABLES publication, takes no predicate locks, and pg_dump neither locks it nor dumps its row.
-- journal/hosted-sources.md has the alternatives.

-- Returns NULL, and does not fail the caller's statement, if the view is empty or gone, as it is while a dump is restored.
CREATE FUNCTION {name}.secret() RETURNS text LANGUAGE plpgsql STABLE SECURITY DEFINER
  SET search_path = pg_catalog, pg_temp AS $secret$
DECLARE
  stored text;
BEGIN
  BEGIN
    SELECT secret INTO stored FROM {name}.signing_secret;
    -- Rolling this block back releases the lock on the view, so that no REFRESH waits for the caller's transaction.
    RAISE SQLSTATE 'TM001';
  EXCEPTION WHEN SQLSTATE 'TM001' OR object_not_in_prerequisite_state OR undefined_table THEN
    RETURN stored;
  END;
END $secret$;

-- A refresh keeps the secret that is there. The index allows REFRESH ... CONCURRENTLY, which scripts may try on every view.
CREATE MATERIALIZED VIEW {name}.signing_secret AS
  SELECT coalesce({name}.secret(), pg_catalog.left(pg_catalog.encode(pg_catalog.sha256(
    pg_catalog.uuid_send(pg_catalog.gen_random_uuid()) OPERATOR(pg_catalog.||) pg_catalog.uuid_send(pg_catalog.gen_random_uuid())), 'hex'), 32)) AS secret
  WITH NO DATA;
CREATE UNIQUE INDEX ON {name}.signing_secret (secret);

-- REFRESH writes its row frozen, so a transaction whose snapshot is older than the installation sees it too.
REFRESH MATERIALIZED VIEW {name}.signing_secret;
