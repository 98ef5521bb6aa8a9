-- One row, which is never removed: it tells a Tidemark that is still running to leave this database alone. The columns
-- from "decision" on are filled in as the promotion proceeds.
CREATE TABLE tidemark.promotion (
  token text NOT NULL DEFAULT gen_random_uuid(), place text NOT NULL, basis text NOT NULL,
  final_lsn pg_lsn, decision text, undone text, notes text, trusted bool, definitions_proven bool, authors text[]);
ALTER TABLE tidemark.promotion ALTER basis SET STORAGE EXTERNAL; -- Compressing it would keep writers waiting.
INSERT INTO tidemark.promotion (place, basis) VALUES ({place}, '');

-- See ConversionStep. "sql" is cleared when the step is done.
CREATE TABLE tidemark.promotion_step (
  number int PRIMARY KEY, phase text NOT NULL, subject text NOT NULL, guard text NOT NULL, sql text NOT NULL,
  clear text NOT NULL, on_failure text NOT NULL, provides text[] NOT NULL, needs text[] NOT NULL,
  done bool NOT NULL DEFAULT false, put_off bool NOT NULL DEFAULT false,
  failure text, seconds float8 NOT NULL DEFAULT 0,
  stage int NOT NULL, reads int4[] NOT NULL, writes int4[] NOT NULL);
SELECT tidemark.make_private('tidemark.promotion', 'tidemark.promotion_step');

CREATE FUNCTION tidemark.refuse_feeding() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'this replica has been promoted' USING ERRCODE = '55000', DETAIL = 'Tidemark no longer writes to it.';
END $$;

-- Every Tidemark session checks this row before it writes, and a rebuild begins by changing it. So clearing the row and
-- forbidding further changes fences them all.
UPDATE {identity} SET queues = NULL{attempt};
CREATE TRIGGER promoted BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON {identity}
  EXECUTE FUNCTION tidemark.refuse_feeding();
