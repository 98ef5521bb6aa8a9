-- The progress rows that this statement sees were logged before it, so its synchronous commit makes
-- them durable before anyone can see the new LSN. It always writes: a commit that did not would not flush.
-- The condition on "channel" leads to the index, which is quick even if old snapshots have bloated the table.
UPDATE tidemark.consistent c SET lsn = greatest(c.lsn, p.lsn), micros = greatest(c.micros, p.micros)
FROM (SELECT min(reach_lsn) AS lsn, min(reach_micros) AS micros, {cursors} FROM tidemark_data.channel WHERE channel >= 0) p
RETURNING c.lsn, c.micros, p.frames, p.bytes,
  (SELECT number FROM tidemark_data.catalog WHERE lsn <= c.lsn ORDER BY number DESC LIMIT 1)
