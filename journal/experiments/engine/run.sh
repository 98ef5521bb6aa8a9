#!/usr/bin/env bash
# Builds the prototype, starts throw-away servers on 127.0.0.1, and repeats the comparison. Needs Linux, gcc and 6 GB in TMPDIR.
#
#   PG_BIN=/usr/lib/postgresql/18/bin ./run.sh [-c CONNECTIONS] [-s SECONDS] [-r REPEATS] [-p PORT] [COMMAND]
#
#   compare [CASE...]   the default. A case is a quoted list of the options in drive.c. Those with "sql=1 undo=1" need PostgreSQL 18
#   standby             a physical standby replays the same transactions
#   torn [CASE...]      looks for torn reads, on the server and on its standby
#   crash [CASE...]     ends the server or its processes under load, REPEATS times in each of four ways
#   guards              a stalled worker, a lock, DDL, GIN, a missing row, bad input, logical decoding
#   reads SOURCE REPLICA   times reads.txt on two URIs: a source filled by reads.sql, and Tidemark's replica of it
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd) bin=${PG_BIN:?is the folder with pg_config and postgres}
lanes=6 seconds=5 repeats=3 port=11500
while getopts c:s:r:p: option; do
  case $option in c) lanes=$OPTARG ;; s) seconds=$OPTARG ;; r) repeats=$OPTARG ;; p) port=$OPTARG ;; *) exit 2 ;; esac
done
shift $((OPTIND - 1))
work=$(mktemp -d) as=()
if [ "$(id -u)" = 0 ]; then chown postgres "$work"; as=(runuser -u postgres --); fi
cd "$work"
uri="postgresql://postgres@127.0.0.1:$port/postgres" standby_uri="postgresql://postgres@127.0.0.1:$((port + 1))/postgres"

start() { "${as[@]}" "$bin/pg_ctl" -s -w -t 300 -D "$1" -l "$1.log" -o "-p ${2:-$port}" start; }
stop() { [ ! -e "$1/postmaster.pid" ] || "${as[@]}" "$bin/pg_ctl" -s -w -D "$1" -m "${2:-immediate}" stop; }
sql() { "$bin/psql" -XqAt "${server:-$uri}" "${@/#/--command=}"; }
drive() { ./drive "${server:-$uri}" "$1" lanes="$lanes" seconds="$seconds" "${@:2}"; }
trap 'for each in data standby; do stop $each || true; done; rm -rf "$work"' EXIT

build() {
  echo '#include <locale.h>' >xlocale.h # Some builds' headers ask for it.
  local include=(-I. -I"$("$bin/pg_config" --includedir)") lib=$("$bin/pg_config" --libdir)
  gcc -O2 -g -Wall -fPIC -shared -fno-strict-aliasing -fwrapv -D_GNU_SOURCE -I"$("$bin/pg_config" --includedir-server)" "${include[@]}" \
    "$here"/{direct,crew,group}.c -o engine.so
  mkdir product && cp "${PRODUCT:-$here/../../../extension}"/{Makefile,*.[ch]} product
  make -sj8 -C product PG_CONFIG="$bin/pg_config" && cp product/tidemark.so .
  gcc -O2 -g -Wall "${include[@]}" "$here/drive.c" -L"$lib" -Wl,-rpath,"$lib" -lpq -lpthread -lm -o drive
}

# A fresh server with the tables for these options. SETTINGS may hold more lines for postgresql.conf. COLD=1 leaves the rows on disk.
fresh() {
  local layout=($(printf '%s\n' "$@" | grep -E '^(undo|transfers|tables|accounts)=' || true))
  local base=base$(IFS=; echo "${layout[*]}")
  stop data; stop standby; rm -rf data standby
  if [ ! -d "$base" ]; then
    "${as[@]}" "$bin/initdb" -D data -A trust -U postgres --locale=C -E UTF8 >/dev/null
    printf '%s\n' "listen_addresses = '127.0.0.1'" "unix_socket_directories = ''" "dynamic_library_path = '$work:\$libdir'" \
      "shared_buffers = 2GB" "max_wal_size = 8GB" "max_worker_processes = 48" "max_locks_per_transaction = 1024" "timezone = UTC" \
      "max_standby_streaming_delay = -1" "wal_init_zero = off" "shared_preload_libraries = tidemark" "${SETTINGS:-}" >>data/postgresql.conf
    start data
    "$bin/psql" -Xq -v ON_ERROR_STOP=1 "$uri" -f "$here/install.sql" -c 'CREATE EXTENSION pg_prewarm' -c 'CREATE EXTENSION amcheck'
    "$bin/psql" -Xq -v ON_ERROR_STOP=1 "$uri" -c 'SET tidemark.writer = on; CREATE SCHEMA tidemark_data' \
      -f "$here/../../../node/src/main/resources/tidemark/node/io/replica/extension/install.sql"
    drive setup "${layout[@]}"
    sql 'ALTER SYSTEM SET max_wal_size = 32' 'ALTER SYSTEM SET min_wal_size = 32' 'SELECT FROM pg_reload_conf()' CHECKPOINT 'ALTER SYSTEM RESET ALL'
    stop data fast
    mv data "$base"
  fi
  cp -a "$base" data
  sync -f data
  if [ -n "${COLD:-}" ]; then find data/base -type f -size +1M -exec dd if={} iflag=nocache count=0 status=none \;; fi
  start data
  [ -n "${COLD:-}" ] || sql "SELECT count(pg_prewarm(oid)) FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'i')" >/dev/null
}

with_standby() {
  "${as[@]}" "$bin/pg_basebackup" -d "$uri" -D standby -R -c fast
  start standby $((port + 1))
}

# Adds to each line the WAL's records and bytes for a row; the bytes of page images are apart.
add_wal() {
  while read -r line; do
    if [[ $line == warm* ]]; then continue; fi
    if [[ $line =~ rows=([0-9]+).*from=(.*)\ to=(.*) ]]; then
      line="${line% from=*} $("$bin/pg_waldump" -p data/pg_wal -s "${BASH_REMATCH[2]}" -e "${BASH_REMATCH[3]}" --stats 2>/dev/null | tr -d '[]' |
        awk -v rows="${BASH_REMATCH[1]}" '/^Total/ { printf "records=%.2f wal=%.0f images=%.0f", $2 / rows, $3 / rows, $5 / rows }' || true)"
    fi
    echo "[$1] $line"
  done
}

compare() {
  [ $# -gt 0 ] || set -- "sql=1 undo=1" "undo=1" "sql=1" "raw=0" "group=1" "crew=1" "crew=1 raw=1"
  for _ in $(seq "$repeats"); do
    for case in "$@"; do
      fresh $case
      drive bench postmaster="$(head -1 data/postmaster.pid)" $case >result || echo FAILED >>result
      add_wal "$case" <result
    done
  done
}

# The WAL is that of the source: one commit for each transaction, and nothing folded.
standby() {
  fresh
  lanes=1 drive bench most=1 durable=0 raw=1 warm=0 seconds=0 backlog=$((24000 * seconds * 2)) | tee result | add_wal source
  local end=$(sed -n 's/^flat.* to=//p' result) rows=$(sed -n 's/^flat rows=\([0-9]*\).*/\1/p' result)
  sql 'CREATE TABLE flushed ()'
  stop data
  for _ in $(seq "$repeats"); do
    stop standby; rm -rf standby; cp -a base standby; rm -r standby/pg_wal; cp -a data/pg_wal standby; touch standby/standby.signal; sync -f standby
    start standby $((port + 1))
    until [ "$(server=$standby_uri sql "SELECT pg_last_wal_replay_lsn() >= '$end'")" = t ]; do sleep 0.05; done
    local took=$(server=$standby_uri sql 'SELECT extract(epoch FROM now() - pg_postmaster_start_time())') postmaster=$(head -1 standby/postmaster.pid)
    for pid in $(cat "/proc/$postmaster/task/$postmaster/children"); do cat "/proc/$pid/schedstat" 2>/dev/null || true; done |
      awk -v rows="$rows" -v took="$took" '{ cpu += $1 } END { printf "[standby] flat k_rows_s=%.0f us=%.1f\n", rows / took / 1e3, cpu / rows / 1e3 }'
  done
  server=$standby_uri drive verify
}

torn() {
  [ $# -gt 0 ] || set -- "raw=0" "group=1 record=0" "group=1" "crew=1" "crew=1 calls=5"
  for case in "$@"; do
    fresh transfers=1
    with_standby
    drive write transfers=1 tick=1000 rate=10000 seconds=$((seconds + 1)) $case >result &
    server=$standby_uri drive check transfers=1 >on-standby &
    echo "[$case] server:  $(drive check transfers=1)"
    wait
    echo "[$case] standby: $(cat on-standby) $(tail -1 result)"
  done
}

writers() { sql "SELECT pid FROM pg_stat_activity WHERE $1 ORDER BY random() LIMIT 1"; }
WORKER="backend_type = 'crew worker' OR application_name = 'lane'" LEADER="application_name = 'leader'"
amcheck() { "$bin/pg_amcheck" --heapallindexed --schema public "${server:-$uri}" && echo "amcheck found nothing"; }

crash() {
  [ $# -gt 0 ] || set -- "raw=0" "group=1 record=0" "group=1" "crew=1"
  for case in "$@"; do
    fresh transfers=1
    sql 'ALTER SYSTEM SET shared_buffers = 2048' 'ALTER SYSTEM SET max_wal_size = 64' 'ALTER SYSTEM SET min_wal_size = 32' \
      'ALTER SYSTEM SET wal_keep_size = 1024' 'ALTER SYSTEM SET autovacuum_naptime = 1' 'ALTER SYSTEM SET wal_retrieve_retry_interval = 100'
    stop data fast; start data; with_standby
    local rounds=0 outcome=whole
    while [ $rounds -lt $((repeats * 4)) ] && [ $outcome = whole ]; do
      drive write transfers=1 tick=1000 rate=10000 seconds=30 $case >/dev/null 2>&1 &
      sleep "0.$((RANDOM % 300 + 250))"
      case $((rounds++ % 4)) in
        0) stop data; start data ;;
        1) kill -KILL "$(writers "$WORKER OR $LEADER")" ;;
        2) kill -TERM "$(writers "$WORKER")" ;;
        3) kill -TERM "$(writers "$LEADER")" ;;
      esac
      wait
      until [ "$(sql "SELECT count(*) FROM pg_stat_activity WHERE $WORKER OR $LEADER" 2>/dev/null)" = 0 ]; do sleep 0.05; done
      drive verify transfers=1 >result || outcome=TORN
    done
    echo "[$case] $outcome after $rounds rounds: $(cat result); $(amcheck); $(grep -c -E 'PANIC|TRAP' data.log || true) panics or failed assertions"
    grep -o -E '(PANIC|TRAP).*' data.log || true
    sql 'CREATE TABLE flushed ()'
    until server=$standby_uri sql 'TABLE flushed' 2>/dev/null; do sleep 0.1; done
    echo "[$case] standby: $(server=$standby_uri drive verify transfers=1 || true)"
    : >data.log
  done
}

guards() {
  local position='SELECT position FROM progress WHERE lane = 0' pid
  SETTINGS='wal_level = logical' fresh transfers=1
  write() { drive write transfers=1 tick=1000 rate=10000 crew=1 "$@" 2>&1 | tail -n 2 | grep . | sed 's/ from=.*//' || true; }

  echo "A worker is stopped for 2 s:"
  write seconds=4 & sleep 0.7
  pid=$(writers "$WORKER"); kill -STOP "$pid"
  { drive check transfers=1 seconds=1; sql 'CREATE TABLE another_commit ()'; } & # It waits if the worker has a page locked.
  sleep 2; kill -CONT "$pid"; wait

  echo "A user locks a table for 2 s:"
  write seconds=4 & sleep 0.5
  sql BEGIN 'LOCK t5' 'SELECT FROM pg_sleep(2)' COMMIT; wait; drive verify transfers=1

  echo "A user runs VACUUM FULL, REINDEX and CREATE INDEX CONCURRENTLY:"
  write seconds=4 & sleep 0.5
  for t in 4 5 6 7; do sql "VACUUM FULL t$t" "REINDEX TABLE CONCURRENTLY t$t" "CREATE INDEX CONCURRENTLY ON t$t (c2)" "CREATE INDEX ON t$t USING brin (c1)"; done
  wait; amcheck

  echo "All workers write to one GIN index; the rows that it finds, and all rows:"
  sql "CREATE EXTENSION btree_gin; CREATE INDEX words ON t1 USING gin (c2, c5) WITH (gin_pending_list_limit = 64)" && write seconds=4 &&
    sql 'SET enable_seqscan = off' "SELECT count(*) FROM t1 WHERE c5 IN ('new', 'open', 'held', 'settled')" \
      'SELECT count(*) FROM t1 WHERE c2 >= 0' 'SELECT count(*) FROM t1' 'DROP INDEX words'

  echo "DDL between the batches; then the statistics' count of inserts, failed ones included, and the rows:"
  write seconds=3 ddl=1; sleep 1; sql "SELECT n_tup_ins, (SELECT count(*) FROM t1) FROM pg_stat_user_tables WHERE relname = 't1'"

  echo "Logical decoding of the replica gives one transaction for each batch:"
  sql "SELECT FROM pg_create_logical_replication_slot('s', 'test_decoding')" && write seconds=1 &&
    sql "SELECT count(*) FILTER (WHERE data LIKE 'COMMIT%'), count(*) FILTER (WHERE data LIKE 'table public.progress%'),
       count(*) FILTER (WHERE data LIKE 'table public.t1:%') FROM pg_logical_slot_get_changes('s', NULL, NULL, 'skip-empty-xacts', '1')" \
      "SELECT FROM pg_drop_replication_slot('s')"

  echo "A row is missing; the position must stay at $(sql "$position"):"
  sql 'CREATE TABLE saved AS TABLE t6' 'DELETE FROM t6'; write seconds=1 most=1000 tick=100000; sql "$position" 'INSERT INTO t6 TABLE saved'; drive verify transfers=1

  echo "Each of these must be refused:"
  sql "SELECT fan_out('\x01020304', 2, true)" "BEGIN; SAVEPOINT s; SELECT fan_out('', 2, true)" ROLLBACK \
    "BEGIN; ALTER TABLE t5 ADD x int; SELECT fan_out('', 2, true)" ROLLBACK "BEGIN READ ONLY; SELECT fan_out('', 2, true)" ROLLBACK 2>&1 || true
  echo "$(grep -c -E 'PANIC|TRAP|WARNING' data.log || true) panics, failed assertions or warnings"

  echo "The leader breaks the rule, and reads rows that its crew has changed twice:"
  write seconds=1 calls=50 peek=1; sleep 1; grep -E 'TRAP|signal' data.log || true
  until sql SELECT 2>/dev/null; do sleep 0.1; done; drive verify transfers=1
}

reads() {
  while IFS='|' read -r name protocol query; do
    printf '\\set k random(1, 1000000)\n%s\n' "$query" >query.sql
    for each in "$1" "$2"; do
      for _ in $(seq "$repeats"); do "$bin/pgbench" -n -M "$protocol" -T "$seconds" -f query.sql "$each" | awk '/latency average/ { printf "%s ", $4 }'; done
      printf '| '
    done
    echo "$name"
  done <"$here/reads.txt"
}

build
"${@:-compare}"
