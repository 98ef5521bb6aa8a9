-- How far the channels are with the barrier that is the parameter.
SELECT CASE WHEN count(*) FILTER (WHERE channel < 0) > 0 THEN 'OVER'
            WHEN count(*) = (SELECT count(*) FROM tidemark_data.channel WHERE channel >= 0) THEN 'COMPLETE'
            ELSE 'GATHERING' END
FROM tidemark_data.arrival WHERE channel >= -1 AND barrier = ?
