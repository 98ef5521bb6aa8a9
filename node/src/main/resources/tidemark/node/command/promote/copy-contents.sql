-- The range of LSNs whose state a copy holds (see SiteServer.CopyContents). The sum measures progress: it changes for
-- as long as the slowest channels are still applying.
SELECT id, collected, greatest(lsn, durable_lsn, least_resolved), fence,
  EXISTS (SELECT FROM tidemark.serving WHERE tidemark.holds_here(since, made_in) AND tidemark.kept_its_name(version, witness)),
  (SELECT sum(ordinal + frames) FROM tidemark_data.channel
   WHERE resolved_lsn <= greatest(lsn, durable_lsn, least_resolved)),
  greatest(micros, durable_micros, least_micros), waits
FROM tidemark_data.setup, tidemark_data.shard, tidemark.consistent,
  (SELECT min(resolved_lsn) AS least_resolved, min(resolved_micros) AS least_micros FROM tidemark_data.channel) channels
WHERE setup IS NOT NULL
