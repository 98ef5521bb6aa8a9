-- See CutoffKeeper.Share. The file's size would count what a stall has left empty. So this adds up the values, and
-- allows 48 bytes for a row's header and bounds, and 40 for each of its index entries.
SELECT last_needed, count(*),
  sum(size) + count(*) * (48 + 40 * (SELECT count(*) FROM pg_index WHERE indrelid = '{undo}'::regclass))
FROM (SELECT {last_needed}, {size} FROM {undo} WHERE {has_ended} OFFSET 0) kept(last_needed, size)
WHERE last_needed > 0 GROUP BY 1
