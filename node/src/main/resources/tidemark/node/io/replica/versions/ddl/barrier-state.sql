-- The state of a barrier, which is given as both parameters. The first column is set if the barrier has been passed,
-- and lists all barriers that were passed together with it. The second is set if every channel has arrived, and counts
-- the consecutive barriers, from this one on, between which no channel has any change.
--
-- The channels are counted by stepping from each one's newest row version to the next one's. A scan would read all the
-- versions that a reader's old snapshot keeps, which are thousands more with every second.
WITH RECURSIVE channels(id) AS (
  SELECT 2147483647 UNION ALL
  SELECT channel FROM channels, LATERAL (
    SELECT channel FROM tidemark_data.channel WHERE channel >= 0 AND channel < id
    ORDER BY channel DESC, applied_lsn DESC, commits DESC LIMIT 1) next)
SELECT (SELECT made FROM tidemark_data.arrival WHERE channel = -1 AND ? = ANY (made)),
       CASE WHEN count(*) = (SELECT count(*) - 1 FROM channels) THEN min(run_length) END
FROM tidemark_data.arrival WHERE channel >= 0 AND barrier = ?
