#!/bin/bash
# Times a rewrite on the source, and the lag that it causes, beside 500 transactions a second.
# Usage: TIDEMARK=launcher PGBIN=dir WORK=dir PORT=n rewrite.sh ROWS PARTITIONS SECONDS
# A report on another table is open from SECONDS before the rewrite on; with 0 there is none.
set -u
: "${TIDEMARK:?}" "${PGBIN:?}" "${WORK:?}" "${PORT:?}"
rows=$1 partitions=$2 before=$3
export PATH=$PGBIN:$PATH PGHOST=127.0.0.1 PGUSER=postgres PGDATABASE=bank
W=$(mktemp -d "$WORK/run.XXXX") && chmod 755 "$W" && cd "$W" || exit 2
export TIDEMARK_CONFIG=$W/tidemark.toml
AS=; [ "$(id -u)" = 0 ] && AS="setpriv --reuid=postgres --regid=postgres --init-groups" && chown postgres .
S() { psql -XAtq -p "$PORT" "$@" 2>&1; }
R() { psql -XAtq -p $((PORT + 1)) "$@" 2>&1; }
finish() {
  kill $(jobs -p) 2>/dev/null
  for i in 0 1; do $AS pg_ctl -D "$W/$i" -m immediate stop >/dev/null 2>&1; done
  wait; cp run.log "$WORK/run.$PORT.log"; cp 1/log "$WORK/replica.$PORT.log"; cd /; rm -rf "$W"
}
trap finish EXIT
for i in 0 1; do
  $AS initdb -N -A trust -U postgres -E UTF8 --locale=C -D $i >/dev/null
  $AS pg_ctl -D $i -l $i/log -w start -o "-p $((PORT + i)) -h 127.0.0.1 -k '' -c wal_level=logical -c shared_buffers=1GB -c max_wal_size=4GB \
    -c shared_preload_libraries=pg_stat_statements -c log_min_duration_statement=300" >/dev/null || exit 2
  psql -Xq -p $((PORT + i)) postgres -c "CREATE DATABASE bank" -c "CREATE EXTENSION pg_stat_statements"
done
printf 'source = "postgresql://postgres@127.0.0.1:%s/bank"\nreplica = "postgresql://postgres@127.0.0.1:%s/bank"\n' "$PORT" $((PORT + 1)) > tidemark.toml
pgbench -p "$PORT" -i -q -s 1 2>/dev/null
S <<SQL
CREATE TABLE postings (id bigserial, day int DEFAULT 1, aid int, amount numeric(18,2)) $([ "$partitions" = 0 ] || echo 'PARTITION BY LIST (day)');
SELECT format('CREATE TABLE postings_%s PARTITION OF postings FOR VALUES IN (%s)', d, d) FROM generate_series(1, $partitions) d \gexec
INSERT INTO postings SELECT g, 1 - g % greatest(1, $partitions), random() * 1e6, 1 FROM (SELECT generate_series(-$rows, -1) g) g;
ALTER TABLE postings ADD PRIMARY KEY (id, day);
CREATE INDEX ON postings (aid);
SQL
"$TIDEMARK" run > run.log 2>&1 &
echo $! > pid
"$TIDEMARK" wait --whole --timeout 5min >/dev/null 2>&1 || { cat run.log; exit 2; }
cat > load.sql <<'SQL'
\set a random(1, 100000)
BEGIN;
UPDATE pgbench_accounts SET abalance = abalance + 1 WHERE aid = :a;
UPDATE pgbench_tellers SET tbalance = tbalance + 1 WHERE tid = 1 + :a % 10;
INSERT INTO postings (aid, amount) VALUES (:a, 1);
END;
SQL
pgbench -p "$PORT" -n -M prepared -f load.sql -c 4 -R 500 -T 1200 >/dev/null 2>&1 &
[ "$before" = 0 ] || psql -Xq -p $((PORT + 1)) -c "BEGIN ISOLATION LEVEL REPEATABLE READ" -c "TABLE pgbench_branches" -c "SELECT pg_sleep(1200)" >/dev/null 2>&1 &
sleep $((before + 2))
for i in 0 1; do psql -XAtq -p $((PORT + i)) postgres -c "SELECT pg_stat_statements_reset()" >/dev/null; done
eval "${BEFORE_REWRITE:-}"
began=$(date +%s%3N)
lsn=$(S -c "ALTER TABLE postings ALTER amount TYPE numeric(20,4)" -c "SELECT pg_current_wal_flush_lsn()")
ended=$(date +%s%3N)
echo "the source took $((ended - began)) ms, until $(date +%T.%3N)"
R -c "DO \$\$ BEGIN WHILE (SELECT consistent_lsn < '$lsn' FROM tidemark.status) LOOP PERFORM pg_sleep(0.05); COMMIT; END LOOP; END \$\$"
echo "the site waited $(($(date +%s%3N) - ended)) ms, until $(date +%T.%3N), at a load of $(cut -d' ' -f1 /proc/loadavg)"
eval "${AFTER_REWRITE:-}"
sum="SELECT count(*), sum(amount), sum(id + aid) FROM postings WHERE id < 0"
[ "$(S -c "$sum")" = "$(R -c "SET jit = off" -c "$sum")" ] && echo "the rows agree" || echo "THE ROWS DIFFER"
