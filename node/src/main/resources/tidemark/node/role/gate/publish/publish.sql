-- Takes a PublishProposal. The progress rows that this statement sees were logged before it, so its synchronous commit
-- makes them durable before anyone can see the new LSN. It always writes: a commit that did not would not flush.
-- A lone server that waits for closed tables "withholds" the LSN from readers here; reveal.sql shows it to them.
-- The gate may have found that the LSN can be shown, by the catalog and the quarantine that it knows of. If those are
-- unchanged, this statement "reveals" it as well, and saves that second commit.
-- MATERIALIZED and OFFSET 0 keep the planner from copying a subquery to each place that uses its result.
WITH proposal AS MATERIALIZED (
  SELECT ?::int8 AS lsn, ?::int8 AS micros, ?::int8 AS since, ?::bool AS waits, ?::bool AS withholds, ?::int4 AS term,
    (SELECT queues = ? FROM tidemark_data.setup) AS same_queues,
    ? OR {allowed} AS allowed,
    ?::bool AS reveals, ?::int8 AS known_catalog, ?::int8 AS known_quarantine, {quarantine} AS quarantine,
    NOT EXISTS (
        SELECT FROM unnest(?::int4[], ?::int8[]) demand(channel, applied)
        WHERE (
          SELECT true FROM tidemark_data.channel
          WHERE channel = demand.channel AND applied_lsn >= demand.applied LIMIT 1) IS NULL) AS met
)
UPDATE tidemark.consistent c SET (durable_lsn, durable_micros, lsn, micros, unwaited_lsn) = (
  SELECT durable.lsn, durable.micros,
    CASE WHEN shown THEN durable.lsn ELSE c.lsn END, CASE WHEN shown THEN durable.micros ELSE c.micros END,
    CASE WHEN p.waits THEN c.unwaited_lsn ELSE durable.lsn END
  FROM (
      SELECT same_queues AND p.term >= c.gate_term AND allowed AND met AND greatest(c.lsn, c.durable_lsn) >= since
      OFFSET 0) proposed(holds),
    LATERAL (
      SELECT greatest(c.lsn, c.durable_lsn, CASE WHEN holds THEN p.lsn END),
        greatest(c.micros, c.durable_micros, CASE WHEN holds THEN p.micros END) OFFSET 0) durable(lsn, micros),
    LATERAL (
      SELECT NOT withholds OR (
        reveals AND holds AND durable.lsn = p.lsn AND p.quarantine = known_quarantine
        AND (SELECT number FROM tidemark_data.catalog WHERE lsn <= p.lsn ORDER BY number DESC LIMIT 1) = known_catalog)
      OFFSET 0) readers(shown)),
waits = p.waits,
-- Gates of earlier terms are shut out, so that the leader knows of every LSN that the copy may have reached.
gate_term = greatest(c.gate_term, CASE WHEN same_queues THEN p.term END),
-- It never falls: a rival's statement that waited for this one would no longer find the row.
writer = greatest(c.writer, pg_current_xact_id())
FROM proposal p
WHERE c.writer >= (SELECT writer FROM tidemark.consistent ORDER BY writer DESC LIMIT 1)
  -- Deferred views are right only for the LSN at which a site waits.
  AND (p.waits OR NOT EXISTS (SELECT FROM tidemark_data.view_deferral))
  -- To show what was withheld is to publish it.
  AND (withholds OR c.durable_lsn <= c.lsn OR (allowed AND p.term >= c.gate_term))
RETURNING c.durable_lsn, c.durable_micros,
  (SELECT number FROM tidemark_data.catalog WHERE lsn <= c.durable_lsn ORDER BY number DESC LIMIT 1),
  p.quarantine, c.gate_term, c.lsn AS shown_lsn, c.micros AS shown_micros{cursors}
