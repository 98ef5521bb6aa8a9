-- Gives some channels to a worker's epoch. The two bounds let the index skip the versions that an old snapshot keeps.
-- A row that an earlier worker is just advancing stays within them.
UPDATE tidemark_data.channel c SET epoch = ?, commits = commits + 1
FROM (
    SELECT id, newest.* FROM unnest(?::int4[]) id, LATERAL (
      SELECT applied_lsn, commits FROM tidemark_data.channel WHERE channel = id
      ORDER BY applied_lsn DESC, commits DESC LIMIT 1) newest
    ORDER BY id OFFSET 0) wanted(id, least_lsn, least_commits)
WHERE channel = id AND applied_lsn >= least_lsn AND commits >= least_commits AND epoch <= ?
  AND (SELECT queues FROM tidemark_data.setup) = ?
  AND (SELECT set_config('lock_timeout', ?, true)) IS NOT NULL
RETURNING c.*
