-- One row for each table of which another shard has rows (see Gathering). "shard" is that server's token. The promotion
-- goes on without a table that is not "required", and notes the "failure".
CREATE TABLE tidemark.gathering (
  number int PRIMARY KEY, shard text NOT NULL, subject text NOT NULL, copy_out text NOT NULL, copy_in text NOT NULL,
  bytes int8 NOT NULL, required bool NOT NULL, done bool NOT NULL DEFAULT false, rows int8, failure text);
SELECT tidemark.make_private('tidemark.gathering');
