-- The state of a barrier, which is given as both parameters. The first column is set if the barrier has been passed,
-- and lists all barriers that were passed together with it. The second is set if every channel has arrived, and counts
-- the consecutive barriers, from this one on, between which no channel has any change.
SELECT (SELECT made FROM tidemark_data.arrival WHERE channel = -1 AND ? = ANY (made)),
       CASE WHEN count(*) = (SELECT count(*) FROM tidemark_data.channel WHERE channel >= 0) THEN min(run_length) END
FROM tidemark_data.arrival WHERE channel >= 0 AND barrier = ?
