-- The rows needed to reconstruct one catalog: back to the last that is stored in full, or whose stamp is among those
-- that the caller has cached. This is one statement, since old rows may be removed at any time.
WITH known AS (SELECT ?::int8[] AS stamps), wanted AS (SELECT number FROM tidemark_data.catalog {choice} LIMIT 1)
SELECT c.number, c.lsn, c.stamp, c.schema_change,
       CASE WHEN c.stamp <> ALL (stamps) THEN c.catalog END, CASE WHEN c.stamp <> ALL (stamps) THEN c.source END
FROM known, wanted, LATERAL (
  SELECT number FROM tidemark_data.catalog WHERE number <= wanted.number AND (stamp = ANY (stamps) OR catalog <> '')
  ORDER BY number DESC LIMIT 1) first, tidemark_data.catalog c
WHERE c.number BETWEEN first.number AND wanted.number
ORDER BY c.number
