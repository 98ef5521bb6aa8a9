-- One row, which stays for good: it is how an old Tidemark learns that it must leave this database
-- alone. The columns from "decision" on are filled in as the promotion gets that far.
CREATE TABLE tidemark.promotion (
  token text NOT NULL DEFAULT gen_random_uuid(), place text NOT NULL, basis text NOT NULL,
  final_lsn pg_lsn, decision text, undone text, notes text, trusted bool, definitions_proven bool, authors text[]);
INSERT INTO tidemark.promotion (place, basis) VALUES ({place}, {basis});

CREATE TABLE tidemark.promotion_step (
  number int PRIMARY KEY, phase text NOT NULL, subject text NOT NULL, sql text NOT NULL, clear text NOT NULL,
  essential bool NOT NULL, done bool NOT NULL DEFAULT false, failure text, seconds float8 NOT NULL DEFAULT 0);

CREATE FUNCTION tidemark.refuse_feeding() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'this replica has been promoted' USING ERRCODE = '55000', DETAIL = 'Tidemark no longer writes to it.';
END $$;

-- Each session of Tidemark's checks this row before it writes, and a rebuild begins by changing it.
UPDATE {identity} SET queues = NULL{attempt};
CREATE TRIGGER promoted BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON {identity} EXECUTE FUNCTION tidemark.refuse_feeding();
