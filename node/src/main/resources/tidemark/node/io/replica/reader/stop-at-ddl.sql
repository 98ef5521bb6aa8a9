-- The source's definitions change in the transaction that publishes their commit. So a publishing session's plain
-- statement changes no row if it would pass one, and is then run again; see DefinitionFollower.
CREATE FUNCTION tidemark_data.stop_at_ddl() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF (SELECT lsn FROM tidemark_data.catalog WHERE lsn <= new.lsn ORDER BY number DESC LIMIT 1) > old.lsn THEN
    RETURN NULL;
  END IF;
  RETURN new;
END $$;
CREATE TRIGGER stop_at_ddl BEFORE UPDATE ON tidemark.consistent FOR EACH ROW
  WHEN (new.lsn > old.lsn AND current_setting('tidemark.stops_at_ddl', true) = 'on') EXECUTE FUNCTION tidemark_data.stop_at_ddl();
