-- Takes the channels out of the middle of a commit that capture added (see EarlyClosures). New queues may lack it, and an
-- ordinal would then skip changes of the next. If one channel has finished it, so have all. Otherwise all begin again.
WITH closure AS (
  SELECT lsn, EXISTS (SELECT FROM tidemark_data.channel WHERE channel >= 0 AND applied_lsn >= lsn) AS finished
  FROM (SELECT lsn FROM tidemark_data.catalog ORDER BY number DESC LIMIT 1) latest WHERE lsn % 8 = 1),
forgotten AS (DELETE FROM tidemark_data.arrival USING closure WHERE NOT finished)
UPDATE tidemark_data.channel
SET ordinal = 0, passed = 0, passed_digest = 0, commits = commits + 1, applied_lsn = CASE WHEN finished THEN lsn ELSE applied_lsn END
FROM closure WHERE channel >= 0 AND applied_lsn < lsn
