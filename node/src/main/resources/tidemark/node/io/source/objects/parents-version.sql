-- For a row c of pg_class: its Storage.parentsVersion. Freezing a row, or VACUUM FULL, leaves its xmin as it reads.
(SELECT coalesce(sum(xmin::text::int8), 0) FROM pg_inherits WHERE inhrelid = c.oid AND NOT inhdetachpending)
