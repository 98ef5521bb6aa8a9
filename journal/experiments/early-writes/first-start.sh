#!/bin/bash
# Times the first start on many small tables, and prints its log and each server's costliest statements.
# Usage: TIDEMARK=launcher PGBIN=dir WORK=dir PORT=n first-start.sh TABLES
set -u
: "${TIDEMARK:?}" "${PGBIN:?}" "${WORK:?}" "${PORT:?}"
export PGHOST=127.0.0.1 PGUSER=postgres PGDATABASE=bank
W=$(mktemp -d "$WORK/run.XXXX") && chmod 755 "$W" && cd "$W" || exit 2
export TIDEMARK_CONFIG=$W/tidemark.toml
AS=; [ "$(id -u)" = 0 ] && AS="setpriv --reuid=postgres --regid=postgres --init-groups" && chown postgres .
finish() {
  kill $(jobs -p) 2>/dev/null
  wait
  for i in 0 1; do $AS "$PGBIN/pg_ctl" -D "$W/$i" -m immediate stop >/dev/null 2>&1; done
  cd /; rm -rf "$W"
}
trap finish EXIT
for i in 0 1; do
  $AS "$PGBIN/initdb" -N -A trust -U postgres -E UTF8 --locale=C -D $i >/dev/null
  $AS "$PGBIN/pg_ctl" -D $i -l $i/log -w start -o "-p $((PORT + i)) -h 127.0.0.1 -k '' -c wal_level=logical -c shared_buffers=1GB \
    -c shared_preload_libraries=pg_stat_statements -c pg_stat_statements.max=100000 -c pg_stat_statements.track_planning=on" >/dev/null || exit 2
  psql -Xq -p $((PORT + i)) postgres -c "CREATE DATABASE bank" -c "CREATE EXTENSION pg_stat_statements"
done
printf 'source = "postgresql://postgres@127.0.0.1:%s/bank"\nreplica = "postgresql://postgres@127.0.0.1:%s/bank"\n' "$PORT" $((PORT + 1)) > tidemark.toml
psql -XAtq -p "$PORT" <<SQL
SET synchronous_commit = off;
SELECT format('CREATE TABLE t%s (id bigint PRIMARY KEY, amount numeric(18,2), note text); INSERT INTO t%1\$s SELECT g, g, g FROM generate_series(1, 100) g', t)
  FROM generate_series(1, $1) t \gexec
CHECKPOINT;
SQL
psql -XAtq -p "$PORT" postgres -c "SELECT pg_stat_statements_reset()" >/dev/null
began=$(date +%s%3N)
"$TIDEMARK" run > run.log 2>&1 &
until psql -XAtq -p $((PORT + 1)) -c "SELECT 1 FROM t$1 LIMIT 1" >/dev/null 2>&1; do
  [ $(($(date +%s%3N) - began)) -lt 300000 ] || { cat run.log; exit 2; }
  sleep 0.1
done
ready=$(($(date +%s%3N) - began))
grep -E '^[0-9]{4}-' run.log | while read -r day time _ rest; do echo "$(($(date -d "$day $time" +%s%3N) - began)) ${rest:0:${WIDTH:-60}}"; done
for i in 0 1; do
  psql -XAtq -F ' ' -p $((PORT + i)) postgres -c "SELECT sum(calls), round(sum(total_plan_time + total_exec_time)), sum(plans), round(sum(total_plan_time)), q FROM pg_stat_statements,
    left(regexp_replace(query, '[0-9]+|\s+', ' ', 'g'), ${WIDTH:-60}) q GROUP BY q ORDER BY 2 DESC LIMIT ${STATEMENTS:-0}"
done
echo "readable after $ready ms"
