-- The transaction whose commit has published the consistent LSN. "writer" can be a later one's, since it never falls.
ALTER TABLE tidemark.consistent ADD batch_xid xid8;

-- Ends a batch: the commit that follows publishes the LSN. It fails unless the consistent LSN is where the batch began,
-- no later gate has connected than the one that allowed the batch, and one of the site's own apply nodes, if it has
-- any, allows publishing. A node that withdraws its permission waits for the lock that this takes first.
CREATE FUNCTION tidemark_data.publish_batch(old_lsn int8, new_lsn int8, new_micros int8, term int4, site_waits bool)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  stored record;
BEGIN
  UPDATE tidemark.consistent c
  SET (lsn, micros, durable_lsn, durable_micros, waits) = (new_lsn, new_micros, new_lsn, new_micros, site_waits),
    unwaited_lsn = CASE WHEN site_waits THEN c.unwaited_lsn ELSE new_lsn END,
    gate_term = greatest(c.gate_term, term),
    writer = greatest(c.writer, pg_current_xact_id()),
    batch_xid = pg_current_xact_id()
  WHERE c.writer >= (SELECT writer FROM tidemark.consistent ORDER BY writer DESC LIMIT 1) AND c.lsn = old_lsn
  RETURNING c.gate_term INTO stored;
  IF NOT FOUND THEN
    RAISE 'another worker has moved the consistent LSN' USING ERRCODE = 'TM001';
  ELSIF stored.gate_term > term THEN
    RAISE 'another gate has taken this copy over (its term is %, and the batch''s %)', stored.gate_term, term
      USING ERRCODE = '40001';
  ELSIF NOT (
    SELECT coalesce(cardinality(site_nodes), 0) = 0 OR EXISTS (
      SELECT FROM tidemark_data.site_node
      WHERE node = ANY (site_nodes) AND allows_publishing AND tidemark.holds_here(site_node.since, made_in))
    FROM tidemark_data.shard) THEN
    RAISE 'no apply node of the site is connected to both the server and the gate' USING ERRCODE = '40001';
  END IF;
END $$;
