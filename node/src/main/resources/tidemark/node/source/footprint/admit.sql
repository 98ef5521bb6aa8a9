-- Publishes the table $1 if it is to be replicated and can be, and otherwise stops publishing it.
-- It first gets a replica identity if it needs one. The old one is noted on an empty type: a table of
-- our own would be picked up by other people's publications.
DECLARE
  wanted record;
  published boolean := EXISTS (
    SELECT FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid WHERE pubname = '{name}' AND prrelid = $1);
  note text := '{name}.identity_' || $1;
BEGIN
  SELECT * INTO wanted FROM ({tables}) t WHERE t.oid = $1 AND t.publishable;
  IF NOT FOUND THEN
    IF published THEN
      EXECUTE format('ALTER PUBLICATION {name} DROP TABLE ONLY %s', $1::regclass);
    END IF;
    RETURN;
  END IF;
  IF NOT wanted.identified THEN
    PERFORM {name}.lock_briefly($1);
    IF to_regtype(note) IS NULL THEN
      EXECUTE format('CREATE TYPE %s AS ENUM ()', note);
    END IF;
    EXECUTE format('COMMENT ON TYPE %s IS %L', note, coalesce(
      (SELECT format('USING INDEX %I', relname) FROM pg_index JOIN pg_class x ON x.oid = indexrelid WHERE indrelid = $1 AND indisreplident),
      CASE wanted.relreplident WHEN 'd' THEN 'DEFAULT' ELSE 'NOTHING' END));
    EXECUTE format('ALTER TABLE ONLY %s REPLICA IDENTITY %s', $1::regclass, CASE WHEN wanted.key_index IS NULL THEN 'FULL' ELSE 'DEFAULT' END);
  END IF;
  -- Asked again, since the commands above have fired the event triggers.
  IF NOT EXISTS (SELECT FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid WHERE pubname = '{name}' AND prrelid = $1) THEN
    EXECUTE format('ALTER PUBLICATION {name} ADD TABLE ONLY %s', $1::regclass);
  END IF;
END
