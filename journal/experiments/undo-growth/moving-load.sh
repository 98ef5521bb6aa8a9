#!/bin/bash
# usage: moving-load.sh TIDEMARK SECONDS   (PGHOST, PGPORT and PGUSER name a server with wal_level = logical; REPLICA_PORT another)
# The day's hot spells alone, for a small machine: each 3 s another table gets 30,000 updates, beside a pinned report whose
# statements take 7 s. It prints the replica's MB, the pages that scanning the tables reads, and the lag.
set -eu
dir=$(mktemp -d) src=postgresql://$PGUSER@$PGHOST:$PGPORT/postgres dst=postgresql://$PGUSER@$PGHOST:$REPLICA_PORT/postgres
sql() { psql -XAtq "$@"; }
sql "$src" <<'SQL'
SELECT format('CREATE TABLE t%1$s (id int PRIMARY KEY, n int, reference text, memo text) WITH (fillfactor = 85);
  INSERT INTO t%1$s SELECT g, 0, md5(g::text), repeat(''x'', 200) FROM generate_series(1, 2000) g; CREATE INDEX ON t%1$s (reference)', i)
FROM generate_series(0, 99) i \gexec
CREATE TABLE beat (id int PRIMARY KEY, at timestamptz);
INSERT INTO beat VALUES (1, now());
SQL
"$1" run --source "$src" --replica "$dst" --data-dir "$dir/data" "${@:3}" >"$dir/log" 2>&1 &
run=$!
until [ "$(sql "$dst" -c 'SELECT count(*) FROM beat' 2>/dev/null)" = 1 ]; do kill -0 "$run"; sleep 0.5; done
sql "$src" -c "DO 'DECLARE began timestamptz := clock_timestamp(); BEGIN FOR i IN 0..$2 * 50 LOOP
  EXECUTE format(''UPDATE t%s SET n = n + 1 WHERE id BETWEEN %s AND %2\$s + 199'', i / 150 % 100, i % 10 * 200 + 1);
  UPDATE beat SET at = clock_timestamp(); COMMIT;
  PERFORM pg_sleep(extract(epoch FROM began - clock_timestamp()) + i / 50.0); END LOOP; END'" &
load=$!
(echo 'SELECT tidemark.pin();'; yes 'SELECT pg_sleep(7), count(*) FROM beat;' | head -n $(($2 / 7))) | sql "$dst" >/dev/null &
until [ "$(sql "$dst" -c "SELECT at > now() - interval '1s' FROM beat")" = t ]; do sleep 0.1; done
yes 'SELECT round(extract(epoch FROM clock_timestamp() - at) * 1000) FROM beat, pg_sleep(0) \g
\! sleep 0.05' | head -n $(($2 * 24)) | sql "$dst" | sort -n |
  awk '{ lag[NR] = $1 } END { print "lag, ms: p50", lag[int(NR / 2)], "p99", lag[int(NR * 0.99)], "worst", lag[NR] }' &
for second in $(seq 30 30 "$2"); do
  sleep 30
  sql "$dst" -c "SELECT format('%s s: undo %s MB, current %s MB, %s pages to scan', $second,
      sum(pg_total_relation_size(oid)) FILTER (WHERE relname ~ '^undo')::int8 >> 20,
      sum(pg_total_relation_size(oid)) FILTER (WHERE relname ~ '^current')::int8 >> 20, sum(pg_relation_size(oid))::int8 / 8192)
    FROM pg_class WHERE relname ~ '^(undo|current)_t' AND relkind = 'r'"
done
wait $load
kill $run
wait
grep -o 'compacted .* [0-9]* ms' "$dir/log" | awk '{ print $(NF - 1) }' | sort -n |
  awk '{ ms[NR] = $1 } END { print NR, "compactions logged, ms: median", ms[int(NR / 2)], "longest", ms[NR] }'
grep -c 'gave up compacting' "$dir/log" || true
rm -r "$dir"
