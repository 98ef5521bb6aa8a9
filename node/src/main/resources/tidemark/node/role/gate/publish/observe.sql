-- What publish.sql returns, for a site of real tables. There the apply node's commit publishes, and the gate only looks.
SELECT c.lsn, c.micros,
  (SELECT number FROM tidemark_data.catalog WHERE lsn <= c.lsn ORDER BY number DESC LIMIT 1), {quarantine} AS quarantine,
  c.gate_term, c.lsn AS shown_lsn, c.micros AS shown_micros{cursors}
FROM tidemark.consistent c
WHERE (SELECT queues = ? FROM tidemark_data.setup)
ORDER BY c.writer DESC LIMIT 1
