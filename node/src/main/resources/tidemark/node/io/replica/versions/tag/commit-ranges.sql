-- Gives a stream's live ranges their LSN, but only if they and their next tags are the expected ones.
WITH live AS (
  SELECT first_tag,
    coalesce((SELECT max(tag) + 1 FROM tidemark_data.slice WHERE tag BETWEEN first_tag AND last_tag), first_tag) AS next_tag
  FROM tidemark_data.tag_range WHERE channel = ? AND stream = ? AND state IN ('OPEN', 'STOPPED'))
UPDATE tidemark_data.tag_range SET state = 'COMMITTED', commit_lsn = ?, needed_until = ?
WHERE first_tag IN (SELECT first_tag FROM live) AND state IN ('OPEN', 'STOPPED')
  AND ARRAY(SELECT first_tag FROM live ORDER BY first_tag) = ?
  AND ARRAY(SELECT next_tag FROM live ORDER BY first_tag) = ?
