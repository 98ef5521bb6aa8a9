-- What a copy holds. The sum changes for as long as its slowest channels get anywhere.
SELECT id, collected, greatest(lsn, durable_lsn, least_reach), fence,
       EXISTS (SELECT FROM tidemark.serving WHERE since = pg_postmaster_start_time()),
       (SELECT sum(ordinal + frames) FROM tidemark_data.channel WHERE reach_lsn <= greatest(lsn, durable_lsn, least_reach)),
       greatest(micros, durable_micros, least_micros), waits
FROM tidemark_data.setup, tidemark_data.shard, tidemark.consistent,
     (SELECT min(reach_lsn) AS least_reach, min(reach_micros) AS least_micros FROM tidemark_data.channel) channels
WHERE setup IS NOT NULL
