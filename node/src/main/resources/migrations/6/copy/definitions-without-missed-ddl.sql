-- A DDL commit now brings its own definitions, so no reading notes the first one that it lacks. A former state has such
-- rows as text.
UPDATE tidemark_data.former_row f
SET body = (
  SELECT (lsn, unchanged_until, seen_micros, r.body, snapshot)::text FROM unnest(ARRAY[f.body::tidemark.definitions]) r)
WHERE relation = 'tidemark.definitions';
ALTER TABLE tidemark.definitions DROP COLUMN missed_ddl;
