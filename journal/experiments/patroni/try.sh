#!/usr/bin/env bash
# Runs Tidemark behind two servers under Patroni: first without ignore_slots, then through a failover.
#
#   try.sh BIN_DIR FIRST_PORT     as root, with Debian's patroni and python3-pysyncobj, and PostgreSQL 15 in BIN_DIR
set -euo pipefail
bin=$1 port=$2
tidemark=${TIDEMARK:-$(dirname "$(readlink -f "$0")")/../../../tidemark}
dir=$(mktemp -d)
chown nobody "$dir"
cd "$dir"
source="postgresql://postgres@127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2))/postgres"
replica="postgresql://postgres@127.0.0.1:$port/postgres"
as_user=(setpriv --reuid=nobody --regid=nogroup --clear-groups env "HOME=$dir")
agents=()

note() { echo "$(date +%T.%3N) $*"; }
on() { psql -XAtq "$1" -c "$2"; }
server() { echo "postgresql://postgres@127.0.0.1:$((port + $1))/postgres?connect_timeout=2"; }
await() { timeout 120 bash -c 'until [ "$(psql -XAtq "$0" -c "$1" 2>&1)" = t ]; do sleep 0.1; done' "$1" "$2"; }
family() { local first && first=$(head -1 "$1/postmaster.pid") && echo "$first" && pgrep -P "$first"; }
finish() {
  set +e
  jobs -p | xargs -r kill -KILL
  for data in data1 data2 replica; do family $data | xargs -r kill -KILL; done 2>/dev/null
  grep -ih 'slot' patroni?.log | grep -i 'drop' | head -5
  grep -h ERROR patroni?.log | head -10
  cat run.log
  rm -rf "$dir"
}
trap finish EXIT

raft() {
  echo "raft: {data_dir: $dir/raft$1, self_addr: '127.0.0.1:$((port + 6 + $1))', partner_addrs: ["
  for other in 1 2 3; do [ "$other" = "$1" ] || echo "  '127.0.0.1:$((port + 6 + other))',"; done
  echo "  ]}"
}
raft 3 >3.yml
"${as_user[@]}" patroni_raft_controller 3.yml >patroni3.log 2>&1 &
for i in 1 2; do
  cat >$i.yml <<END
scope: ledger
name: db$i
restapi: {listen: '127.0.0.1:$((port + 3 + i))', connect_address: 'localhost:$((port + 3 + i))'}
$(raft $i)
bootstrap:
  dcs: {ttl: 20, loop_wait: 2, retry_timeout: 5, postgresql: {parameters: {wal_level: logical, hot_standby_feedback: 'on'}}}
  initdb: [{encoding: UTF8}, {auth: trust}]
postgresql:
  listen: 127.0.0.1:$((port + i))
  connect_address: 127.0.0.1:$((port + i))
  data_dir: $dir/data$i
  bin_dir: $bin
  pgpass: $dir/pgpass$i
  parameters: {unix_socket_directories: $dir}
  authentication: {superuser: {username: postgres}, replication: {username: replicator}}
END
  "${as_user[@]}" patroni $i.yml >patroni$i.log 2>&1 &
  agents[i]=$!
  await "$(server $i)" "SELECT true"
done
"${as_user[@]}" "$bin/initdb" -U postgres -E UTF8 -A trust replica >/dev/null
"${as_user[@]}" "$bin/pg_ctl" -s -D replica -l replica/log -o "-p $port -k $dir" start
on "$source" "CREATE TABLE t (k int PRIMARY KEY)"
"$tidemark" check --source "$source" --replica "$replica" 2>&1 | grep -A2 'WARN.*Patroni'

"$tidemark" run --source "$source" --replica "$replica" --data-dir state --listen "127.0.0.1:$((port + 3))" >run.log 2>&1 &
arrives() { on "$(server "$1")" "INSERT INTO t VALUES ($2)" && await "$replica" "SELECT count(*) = $2 FROM t" && note "row $2 has arrived"; }
await "$(server 1)" "SELECT count(*) > 0 FROM pg_replication_slots WHERE plugin = 'pgoutput'"
note "the slot exists"
await "$replica" "SELECT count(*) = 0 FROM t"
curl -sf -XPOST -d "{}" "127.0.0.1:$((port + 4))/restart" >/dev/null
await "$(server 1)" "SELECT count(*) = 0 FROM pg_replication_slots WHERE plugin = 'pgoutput'"
note "Patroni has dropped the slot"
curl -sf -XPATCH -d '{"ignore_slots": [{"type": "logical", "plugin": "pgoutput"}]}' "127.0.0.1:$((port + 4))/config" >/dev/null
sleep 5
"$tidemark" resync --all --yes --data-dir state || true
arrives 1 1

# Before PostgreSQL 17, Patroni itself has to copy the slot to the standby.
slot=$(on "$source" "SELECT slot_name FROM pg_replication_slots WHERE plugin = 'pgoutput' AND NOT temporary")
curl -sf -XPATCH -d '{"slots": {"'"$slot"'": {"type": "logical", "database": "postgres", "plugin": "pgoutput"}}}' \
  "127.0.0.1:$((port + 4))/config" >/dev/null
await "$(server 2)" "SELECT count(*) > 0 FROM pg_replication_slots WHERE plugin = 'pgoutput'"
note "the standby has the slot"
sleep 20
arrives 1 2
note "the primary and its Patroni freeze"
(echo "${agents[1]}" && family data1) | xargs kill -STOP
await "$(server 2)" "SELECT NOT pg_is_in_recovery()"
note "Patroni has promoted the standby"
arrives 2 3
