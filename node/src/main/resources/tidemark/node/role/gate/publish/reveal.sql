-- Shows readers an LSN that publish.sql has made durable and withheld. It never moves backward.
UPDATE tidemark.consistent c SET lsn = greatest(c.lsn, p.lsn), micros = greatest(c.micros, p.micros),
writer = greatest(c.writer, pg_current_xact_id())
FROM (SELECT ?::int8 AS lsn, ?::int8 AS micros) p
WHERE c.writer >= (SELECT writer FROM tidemark.consistent ORDER BY writer DESC LIMIT 1) AND c.durable_lsn >= p.lsn
RETURNING c.lsn, c.micros
