-- Takes a Proposal. The progress rows that this statement sees were logged before it, so its synchronous commit
-- makes them durable before anyone can see the new LSN. It always writes: a commit that did not would not flush.
WITH proposal AS (
  SELECT ?::int8 AS lsn, ?::int8 AS micros, ?::int8 AS since,
         (SELECT queues = ? FROM tidemark_data.setup) AND NOT EXISTS (
           SELECT FROM unnest(?::int4[], ?::int8[]) demand(channel, applied)
           WHERE (SELECT true FROM tidemark_data.channel
                  WHERE channel = demand.channel AND applied_lsn >= demand.applied LIMIT 1) IS NULL) AS met)
UPDATE tidemark.consistent c
SET lsn = CASE WHEN met AND c.lsn >= since THEN greatest(c.lsn, p.lsn) ELSE c.lsn END,
    micros = CASE WHEN met AND c.lsn >= since THEN greatest(c.micros, p.micros) ELSE c.micros END,
    -- It never falls: a rival's statement that waited for this one would no longer find the row.
    writer = greatest(c.writer, pg_current_xact_id())
FROM proposal p
WHERE c.writer >= (SELECT writer FROM tidemark.consistent ORDER BY writer DESC LIMIT 1)
RETURNING c.lsn, c.micros, (SELECT number FROM tidemark_data.catalog WHERE lsn <= c.lsn ORDER BY number DESC LIMIT 1){cursors}
