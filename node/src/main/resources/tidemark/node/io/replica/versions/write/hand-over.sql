-- Passes on a row that a key update moves to another channel. It takes the move's name, its commit's LSN and time, and
-- the old key. A missing row is passed on without columns, so that the new key's channel does not wait forever.
INSERT INTO tidemark_data.handover
SELECT h.name, h.until, CASE WHEN s._tm_from IS NULL THEN '{}' ELSE ARRAY[{handed_values}]::text[] END, h.micros
FROM (SELECT ?::int8, ?::int8, ?::int8) h(name, until, micros), {rows} n LEFT JOIN {current} s ON {same_key}
