-- Shows readers an LSN that publish.sql has made durable and withheld. It never moves backward, and like publish.sql
-- it moves only for the latest gate, and while the site's apply nodes allow it.
UPDATE tidemark.consistent c SET (lsn, micros) = (
  SELECT greatest(c.lsn, CASE WHEN holds THEN p.lsn END), greatest(c.micros, CASE WHEN holds THEN p.micros END)
  FROM (SELECT p.allowed AND p.term >= c.gate_term) proposed(holds)),
writer = greatest(c.writer, pg_current_xact_id())
FROM (SELECT ?::int8 AS lsn, ?::int8 AS micros, ?::int4 AS term, ? OR {allowed} AS allowed) p
WHERE c.writer >= (SELECT writer FROM tidemark.consistent ORDER BY writer DESC LIMIT 1) AND c.durable_lsn >= p.lsn
RETURNING c.lsn, c.micros
