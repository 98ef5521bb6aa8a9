#!/bin/bash
# One machine's part in a run: machine.sh FUNCTION [ARGUMENTS]. README.md lists the variables.
K=$(dirname "$(readlink -f "$0")"); HOSTS=($FAILOVER_HOSTS); D=$FAILOVER_DISK/d; LOG=$FAILOVER_LOG; W=$FAILOVER_WORK
ROLES=(client source coordination coordination coordination queue queue queue capture capture gate gate head head copy copy copy copy)
for i in "${!HOSTS[@]}"; do [ "${HOSTS[$i]}" = "$FAILOVER_HOST" ] && I=$i; done
ROLE=${ROLES[$I]}; PG=$W/pg/bin; AS="setpriv --reuid postgres --regid postgres --clear-groups"; set -f
JAVA="${FAILOVER_JAVA:-java} @$K/jvm.options -cp $K:$K/lib/*:${FAILOVER_LIBRARIES:-$K/libraries}/*"
uri() { echo "\"postgresql://${2:-postgres}@${HOSTS[$1]}/bank\""; }
sql() { psql -h "${HOSTS[$1]}" -U postgres bank -qAt -c "$2"; }
tm() { $JAVA -Xmx512m tidemark.lab.Lab "$@" --config $W/cluster.toml; }
conf() {
  printf '%s\n' "source = $(uri 1 tidemark)" 'channels = 40' "decoding = \"${FAILOVER_DECODING:-logical}\"" 'apply.connections = 4' \
    '[tls]' "dir = \"${FAILOVER_CERTS:-$K/certs}\"" '[sites.main]' "heads = [$(uri 12), $(uri 13)]" "shards = [[$(uri 14), $(uri 15)], [$(uri 16), $(uri 17)]]"
  for i in {2..11} {14..17}; do
    printf '%s\n' "[nodes.n$i]" "host = \"${HOSTS[$i]}\"" 'port = 7100' "roles = [\"${ROLES[$i]/copy/apply}\"]" "data-dir = \"$D/node\""
  done
}
initdb() {
  mkdir -p $D/pg; chmod 755 $FAILOVER_DISK $D; chown postgres $D/pg
  $AS $PG/initdb -D $D/pg -U postgres -A trust -E UTF8 --locale=C -N >/dev/null
  printf '%s\n' 'host all all all trust' 'host replication all all trust' >>$D/pg/pg_hba.conf
  printf '%s\n' "listen_addresses='*'" "unix_socket_directories=''" max_connections=300 shared_buffers=1500MB max_wal_size=2GB \
    log_checkpoints=off log_min_error_statement=panic "$([ $ROLE = source ] && echo wal_level=logical)" >>$D/pg/postgresql.conf
  echo 'CREATE DATABASE bank' | $AS $PG/postgres --single -D $D/pg postgres >/dev/null 2>&1; sync
}
launch() { local name=$1; shift; setsid "$@" >>$LOG/$name.log 2>&1 </dev/null & echo $! >$W/$name.pid; }
alive() { [ -e $W/$1.pid ] && grep -qs '^State:.[^Z]' /proc/$(cat $W/$1.pid)/status; }
up() {
  cd /
  if [[ $ROLE =~ source|head|copy ]] && ! alive pg; then
    [ -e $D/pg ] || initdb; rm -f $D/pg/postmaster.pid; launch pg $AS $PG/postgres -D $D/pg
  fi
  if [[ ! $ROLE =~ client|source|head ]] && ! alive node; then
    until psql -h ${HOSTS[1]} -U tidemark bank -c '' 2>/dev/null; do sleep .3; done
    launch node $JAVA -Xmx512m -Xlog:safepoint:file=$LOG/safepoints.%p:time $FAILOVER_OPTS tidemark.lab.Lab node --config $W/cluster.toml --name n$I
  fi
}
signal() {
  local pids; for each in pg node recorder; do alive $each && pids="$pids $(cat $W/$each.pid)"; done
  [ -n "$pids" ] || return 0
  kill -STOP $pids; kill -$1 $(for pid in $pids; do ps -o pid= --ppid $pid; done) $pids 2>/dev/null
}
wipe() { signal KILL; for each in stalls bulk; do alive $each && kill $(cat $W/$each.pid); done; sleep 1; rm -rf $D $LOG; mkdir -p $LOG; }
start() {
  mkdir -p $W/pg $LOG; conf >$W/cluster.toml
  [ -e $PG ] || { tar xf ${FAILOVER_LIBRARIES:-$K/libraries}/pg.txz -C $W/pg; chmod -R a+rX $W; }
  alive stalls || launch stalls python3 $K/stalls.py $FAILOVER_DISK $([ $ROLE = capture ] && echo ${HOSTS[1]} ${HOSTS[@]:5:3})
  up
  [ $ROLE = client ] || return 0
  until sql 1 '' 2>/dev/null; do sleep .3; done
  launch recorder $JAVA -Xmx10g -XX:-UseG1GC -XX:+UseZGC tidemark.lab.checker.Recorder ${HOSTS[1]} postgresql://postgres@${HOSTS[12]},${HOSTS[13]}/bank ${FAILOVER_RATE:-5000} $LOG
}
# Beside the bank: a schema change every 1.7 s, and a transaction of 400,000 rows every 37 s.
bulk() {
  sql 1 'CREATE TABLE IF NOT EXISTS bulk (id bigserial PRIMARY KEY, note text); CREATE TABLE IF NOT EXISTS changing (id int PRIMARY KEY)'
  echo $$ >$W/bulk.pid
  for ((n = 0; ; n++)); do
    sql 1 "ALTER TABLE changing $( ((n % 2)) && echo DROP IF EXISTS c || echo ADD IF NOT EXISTS c int)"
    ((n % 22)) || { date +%T; sql 1 "INSERT INTO bulk (note) SELECT md5(i::text) FROM generate_series(1, 400000) i"; } >>$LOG/bulk &
    sleep 1.7
  done
}
kill_() { signal KILL; sleep 5; up; }
freeze() { signal STOP; sleep 6; signal CONT; }
sleep_until() { sleep $(awk -v at=$1 -v now=$(date +%s.%N) 'BEGIN { print (at > now ? at - now : 0) }'); }
# Only ZooKeeper's leader listens on the quorum port.
duty() {
  case $ROLE in
    coordination) ss -ltn | grep -q ':7103 ' && echo leader || echo follower ;;
    copy) (($(sql $I "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'tidemark reader'") > 10)) && echo read || echo unread ;;
  esac
}
# tour UNIX_TIME SECONDS MACHINE:FAULT...: one fault in each slot of so many seconds. Any fault but kill and freeze comes from outside.
tour() {
  local at=$1 slot=$2; shift 2
  for step; do
    if [ "${step%:*}" = $I ]; then
      sleep_until $((at - 1)); echo "$(date -d @$at +%T) $step $(duty)" >>$LOG/faults; sleep_until $at
      echo "$(date '+%F %T.%3N') FAULT ${step#*:}" >>$LOG/node.log
      case ${step#*:} in kill) kill_ ;; freeze) freeze ;; esac
    fi
    at=$((at + slot))
  done
}
# report UNIX_TIME SECONDS LABEL...: the worst lag and the longest time without an answer in each slot.
report() {
  local at=$1 slot=$2; shift 2
  for label; do
    awk -v at=$at -v slot=$slot -v label=$label '
      FILENAME ~ /lag$/ && $1 >= at - 1 && $1 < at + slot - 1 { if ($4 > lag) lag = $4; line = line " " $4 }
      FILENAME ~ /pool$/ && $1 >= at - 1 && $1 < at + slot - 1 && $4 > pool { pool = $4 }
      FILENAME ~ /gaps$/ && $1 > at && $1 <= at + slot { if ($2 > gap) gap = $2; if ($3 > commit) commit = $3 }
      END { printf "%s %s lag %d pool %d gap %d commit %d:%s\n", strftime("%T", at), label, lag, pool, gap * 1000, commit, line }' $LOG/lag $LOG/pool $LOG/gaps
    at=$((at + slot))
  done
  cat $LOG/check
}
"$@"
