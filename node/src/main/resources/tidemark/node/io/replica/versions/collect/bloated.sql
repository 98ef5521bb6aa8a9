-- Whether a table is bloated and cheap to rewrite. The parameters: the least and the greatest size to consider; the
-- factor by which the size must exceed what the rows need; the most bytes to rewrite; and the table. The estimate comes
-- from the statistics, and the result is false without them. A row's header and line pointer take 28 bytes.
SELECT (size BETWEEN ? AND ? AND size > ? * needed AND needed + toasted < ?) IS TRUE
FROM pg_class c, pg_relation_size(oid) size, coalesce(pg_relation_size(nullif(reltoastrelid, 0)), 0) toasted,
  LATERAL (SELECT greatest(reltuples, pg_stat_get_live_tuples(c.oid)) * (28 + sum(avg_width))
                  * 100 / coalesce(substring(reloptions::text FROM 'fillfactor=(\d+)')::int, 100) AS needed
           FROM pg_stats WHERE schemaname = 'tidemark_data' AND tablename = relname) estimate
WHERE oid = ?::regclass
