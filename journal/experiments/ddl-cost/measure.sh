#!/usr/bin/env bash
# What DDL costs a source with Tidemark running, beside a twin without it. Run it as root from a checkout's root.
# PGBIN names PostgreSQL's binaries. The three servers use the ports from PORT on, with fsync on.
# With FOLLOW=1, a load also waits for the replica.
set -euo pipefail
PGBIN=${PGBIN:-/usr/lib/postgresql/15/bin} PORT=${PORT:-15431}
folder=$(mktemp -d)
chown postgres "$folder"
servers=(twin source replica)

stop() {
  [ -z "${tidemark:-}" ] || { kill "$tidemark"; wait "$tidemark" || true; }
  for name in "${servers[@]}"; do runuser -u postgres -- "$PGBIN/pg_ctl" -D "$folder/$name" -m immediate stop >/dev/null || true; done
  rm -rf "$folder"
}
trap stop EXIT

declare -A uri
for i in 0 1 2; do
  name=${servers[i]}
  uri[$name]=postgresql://postgres@127.0.0.1:$((PORT + i))/postgres
  runuser -u postgres -- "$PGBIN/initdb" -D "$folder/$name" -A trust -E UTF8 --locale=C.utf8 >/dev/null 2>&1
  runuser -u postgres -- "$PGBIN/pg_ctl" -D "$folder/$name" -l "$folder/$name.log" -w start \
    -o "-p $((PORT + i)) -k '' -c wal_level=logical -c max_locks_per_transaction=256" >/dev/null 2>&1
done 2>/dev/null
sql() { psql -XqAt -v ON_ERROR_STOP=1 "${uri[$1]}" "${@:2}"; }
millis() { date +%s%3N; }
median() { sort -n | awk '{ all[NR] = $1 } END { print all[int((NR + 1) / 2)] }'; }
catch_up() { ./tidemark wait --data-dir "$folder/data" --timeout 30min >/dev/null; }

# 150 tables and 1,950 statements, as a migration tool writes them.
schema() {
  echo "CREATE SCHEMA $1; SET search_path = $1;"
  for t in $(seq 150); do
    echo "CREATE TABLE t$t (id varchar(36) NOT NULL, a varchar(255), b int, c text, d bool DEFAULT false, e bigint);"
    echo "ALTER TABLE t$t ADD PRIMARY KEY (id);"
  done
  for t in $(seq 150); do
    for f in 0 1 2 3; do echo "ALTER TABLE t$t ADD f$f varchar(100);"; done
    echo "CREATE INDEX ON t$t (a); CREATE INDEX ON t$t (f0); ALTER TABLE t$t ADD FOREIGN KEY (a) REFERENCES t$((t % 150 + 1));"
    echo "COMMENT ON TABLE t$t IS 'x'; ALTER TABLE t$t ALTER b SET DEFAULT 1; ALTER TABLE t$t ALTER a TYPE varchar(300); ALTER TABLE t$t DROP f3;"
  done
}

load() {
  schema "$1" >"$folder/schema.sql"
  for name in twin source; do
    lsn=$(sql $name -c 'SELECT pg_current_wal_insert_lsn()') began=$(millis)
    sql $name "${@:2}" -f "$folder/schema.sql"
    echo -n "$1 $name: $(($(millis) - began)) ms, $(sql $name -c "SELECT ((pg_current_wal_insert_lsn() - '$lsn') / 1000)::int") kB of WAL; "
  done
  echo
  [ -n "${FOLLOW:-}" ] || return 0
  began=$(millis)
  catch_up 2>/dev/null
  echo "the replica had it $(($(millis) - began)) ms later"
}

start() {
  ./tidemark run --source "${uri[source]}" --replica "${uri[replica]}" --data-dir "$folder/data" >"$folder/run.log" 2>&1 &
  tidemark=$!
  until catch_up 2>/dev/null; do sleep 1; done
}

# The median of 30 commands, in one session and then each in a session of its own.
alter() {
  for name in twin source; do
    warm=$(for t in $(seq 30); do echo "ALTER TABLE m$t ADD x int;"; done | sql $name -c '\timing on' -f - | awk '{ print $2 }' | median)
    cold=$(for t in $(seq 30); do sql $name -c '\timing on' -c "ALTER TABLE m$t ADD y int"; done | awk '{ print $2 }' | median)
    echo "ALTER TABLE among 2,000 tables, $name: $warm ms; as the first statement of its session $cold ms"
  done
}

case ${1:-load} in
  load) start; load statement_by_statement ;;
  load-at-once) start; load one_transaction --single-transaction ;;
  alter)
    for name in twin source; do
      for t in $(seq 2000); do echo "CREATE TABLE m$t (id int PRIMARY KEY, a text, b int);"; done | sql $name
    done
    start; alter ;;
esac
