-- The bytes of a copy's current rows and their indexes, with those that it keeps of closed tables and of a former state.
SELECT coalesce(sum(pg_total_relation_size(c.oid)), 0) FROM pg_class c JOIN pg_inherits ON inhrelid = c.oid
WHERE relname ~ '^current_' AND (relnamespace = 'tidemark_data'::regnamespace
  OR inhparent IN (SELECT storage::oid FROM tidemark_data.last_whole UNION SELECT object FROM tidemark_data.former_object))
