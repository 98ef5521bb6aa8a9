-- Whether a table's size is within two bounds, and some times what its rows need; and there is little to copy.
-- It goes by the statistics, and is false without them. A row's header and pointer take 28 bytes.
SELECT (size BETWEEN ? AND ? AND size > ? * needed AND needed + toasted < ?) IS TRUE
FROM pg_class c, pg_relation_size(oid) size, coalesce(pg_relation_size(nullif(reltoastrelid, 0)), 0) toasted,
  LATERAL (SELECT greatest(reltuples, pg_stat_get_live_tuples(c.oid)) * (28 + sum(avg_width))
                  * 100 / coalesce(substring(reloptions::text FROM 'fillfactor=(\d+)')::int, 100) AS needed
           FROM pg_stats WHERE schemaname = 'tidemark_data' AND tablename = relname) estimate
WHERE oid = ?::regclass
