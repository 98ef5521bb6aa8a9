-- How far the channels are with the barrier that is both parameters: if it is over, all barriers that ended with it;
-- and if every channel has arrived, how many barriers from it on none of them has anything between.
SELECT (SELECT made FROM tidemark_data.arrival WHERE channel = -1 AND ? = ANY (made)),
       CASE WHEN count(*) = (SELECT count(*) FROM tidemark_data.channel WHERE channel >= 0) THEN min(run_length) END
FROM tidemark_data.arrival WHERE channel >= 0 AND barrier = ?
