-- Always true, and tested on the head, since the function is not IMMUTABLE. postgres_fdw sends no join to a shard if
-- one side has such a condition. A join that it sends has the inner table's guard in its ON. And since PostgreSQL 17, a
-- join that is sent with a LIMIT loses every condition that depends on no row, the reader's and ours alike.
AND pg_catalog.pg_column_size(_tm_from) IS NOT NULL
AND tidemark.scan_in_turn()
