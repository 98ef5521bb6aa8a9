-- A channel's TagRanges.
SELECT first_tag, last_tag, stream, state, tables, newest.*
FROM tidemark_data.tag_range LEFT JOIN LATERAL (
    SELECT tag, chunk, newest_savepoint, changes, digest, opening, contents FROM tidemark_data.slice
    WHERE tag BETWEEN first_tag AND last_tag ORDER BY tag DESC LIMIT 1) newest ON true
WHERE channel = ? AND state IN ('OPEN', 'STOPPED', 'DEAD')
ORDER BY first_tag
