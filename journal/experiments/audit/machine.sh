#!/bin/bash
# One machine's part in a run: machine.sh FUNCTION [ARGUMENTS]. README.md lists the variables.
HERE=$(dirname "$(readlink -f "$0")"); K=$AUDIT_KIT; I=$AUDIT_INDEX; KIND=$AUDIT_KIND; LOG=$AUDIT_LOG; D=$AUDIT_DISK/d; W=$AUDIT_WORK
J=${AUDIT_JAVA:-java}; BIG=${AUDIT_BIG:-200000}; SHARDS=${AUDIT_SHARDS:-3}; PG=${AUDIT_PG:-$W/pg}/bin; HOSTS=($AUDIT_HOSTS)
R=(client source coordination coordination coordination queue queue queue capture capture capture capture gate gate apply apply apply head head $(yes copy | head -$((SHARDS*2))))
HEADS="17 18" PAGES="12 13 16" COPIES=$(seq 19 $((18+SHARDS*2)))
[ $KIND = lone ] && R=(client source run copy) HEADS=3 PAGES=2 COPIES=3
# PostgreSQL is read by one capture, with one spare.
[ $KIND = postgres ] && R[9]=idle R[11]=idle
[ $KIND = generator ] && R[1]=idle
ROLE=${R[$I]}
host(){ echo ${HOSTS[$1]:-127.0.0.1}; }
port(){ echo $((${AUDIT_PORT:-7000}+$1*10+${2:-0})); }
list(){ local o=$1 i; shift; for i; do echo $(host $i):$(port $i $o); done | paste -sd,; }
uri(){ echo "\"postgresql://postgres@$(list 0 $1)/bank\""; }
sql(){ local i=$1; shift; psql -h $(host $i) -p $(port $i) -U postgres bank -qAt "$@"; }
now(){ date +%s.%N; }
until_(){ sleep $(awk -v t=$1 -v n=$(now) 'BEGIN{printf "%.2f",(t>n?t-n:0)}'); }
TM="$J @$K/jvm.options -Xmx512m -cp $K/lib/* tidemark.lab.Lab"; set -f
tm(){ $TM "$@" --config $W/c.toml; }
conf(){
 if [ $KIND = generator ]; then echo "source = \"generator://$(list 0 0)\""; else echo "source = $(uri 1)"; fi
 echo "channels = ${AUDIT_CHANNELS:-40}"
 if [ $KIND = lone ]; then printf '%s\n' "replica = $(uri 3)" "data-dir = \"$D\"" 'queue.cap = "16MB"' 'queue.rollover = "1MB"' 'apply.skew = "256kB"'; return; fi
 [ $KIND = generator ] && echo "captures = 2"
 echo "[sites.main]
heads = [$(uri 17),$(uri 18)]
shards = [$(for s in $(seq 19 2 $((18+SHARDS*2))); do echo -n "[$(uri $s),$(uri $((s+1)))],"; done)]"
 for i in $(seq 2 16); do [ ${R[$i]} = idle ] || printf '%s\n' "[nodes.n$i]" "host = \"$(host $i)\"" "port = $(port $i)" "roles = [\"${R[$i]}\"]" "data-dir = \"$D\""; done; }
ispg(){ [[ $ROLE =~ head|copy|source ]]; }
pid(){ cat $W/pid 2>/dev/null; }
alive(){ local p=$(pid); [ -n "$p" ] && cat $(find /proc/$p/task -maxdepth 2 -name status 2>/dev/null) </dev/null 2>/dev/null | grep -q "^State:.[^Z]"; }
children(){ ps -o pid= --ppid $(pid); }
sig(){ alive || return 0; kill -STOP $(pid); kill -$1 $(children) $(pid) 2>/dev/null; }
gone(){ for _ in $(seq 300); do alive || return 0; sleep .1; done; echo "DID NOT EXIT"; sig KILL; sleep .3; }
AS="setpriv --reuid postgres --regid postgres --clear-groups"
mkdb(){ mkdir -p $D; chmod 755 $AUDIT_DISK; chown postgres $D; $AS $PG/initdb -D $D -U postgres -A trust -E UTF8 --locale=C -N >/dev/null
 printf '%s\n' "host all all all trust" "host replication all all trust" >> $D/pg_hba.conf
 printf '%s\n' "listen_addresses='$(host $I)'" port=$(port $I) "unix_socket_directories=''" max_connections=300 shared_buffers=${AUDIT_BUFFERS:-1500MB} max_wal_size=1200MB timezone=UTC log_checkpoints=off log_min_error_statement=panic log_min_messages=log >> $D/postgresql.conf
 [ $ROLE = source ] && printf '%s\n' wal_level=logical logical_decoding_work_mem=4MB >> $D/postgresql.conf
 echo "create database bank" | $AS $PG/postgres --single -D $D postgres >/dev/null 2>&1; find $D -print0 | xargs -0 sync; }
up(){ [[ $ROLE =~ client|idle ]] && return; alive && return; cd /; echo "$(date +%T) UP" >>$LOG/log
 if ispg; then [ -e $D/PG_VERSION ] || mkdb; rm -f $D/postmaster.pid; c="$AS $PG/postgres -D $D"
 elif [ $ROLE = run ]; then c="$TM run --config $W/c.toml --insecure --listen $(list 5 $I)"
 else c="$TM node --config $W/c.toml --name n$I --insecure --listen $(list 5 $I)"; fi
 setsid $c >>$LOG/log 2>&1 </dev/null & echo $! > $W/pid; }
# The second of each pair starts late, so that the first leads.
start(){ mkdir -p $W $LOG $AUDIT_DISK; conf > $W/c.toml
 [ -e $PG ] || { mkdir -p $W/pg; tar xf $K/pg.txz -C $W/pg; chmod -R a+rX $W; }
 case $KIND$ROLE in
 generatorclient) for p in 0 1; do setsid ${TM/-Xmx512m/-Xmx3g} generator --workload bank --rate ${AUDIT_RATE:-25000} --data-dir $AUDIT_DISK/g$p --listen $([ $p = 0 ] && list 0 0 || echo 127.0.0.1:$(port 0 1)) >$LOG/g$p 2>&1 </dev/null & echo $! >> $W/pids; done;;
 *client) until sql 1 -c select >/dev/null 2>&1; do sleep .2; done; sql 1 -v big=$BIG -1f $HERE/real.sql;;
 *) ispg || until [ $KIND = generator ] || sql 1 -c "table never" >/dev/null 2>&1; do sleep .5; done; ispg || sleep 4; [[ $I =~ ^(10|11|13)$ ]] && sleep 12; up;; esac; }
record(){ [ $ROLE = client ] || return 0; local c="$J -Dpages=$(list 5 $PAGES) -cp $K/classes:$K/lib/*"
 tm wait --lsn 0/1 --timeout 200s 2>&1 | tail -1
 if [ $KIND = generator ]; then touch $LOG/load; setsid $c -Dsource=$(host 0) -Xmx12g -XX:+UseZGC Gen $LOG $(port 0) $(port 0 1) $(list 0 $HEADS) $(list 0 $COPIES) $W/reads 'tidemark_data.current_@_#' >$LOG/rec 2>&1 </dev/null &
 else setsid $c -Dpace=${AUDIT_PACE:-16} "-Dwait=$TM wait --config $W/c.toml" Real $LOG $(list 0 1) $(list 0 $HEADS) >$LOG/rec 2>&1 </dev/null & fi; echo $! >> $W/pids; }
storage(){ sql $1 -c "select oid::regclass from pg_class where relnamespace='tidemark_data'::regnamespace and relkind='r' and relname ~ '^current_$2_'" | tail -1; }
strike(){ echo "$(date +%T) STRIKE $*" >>$LOG/log; case $1 in
 kill) sig KILL; sleep ${2:-5}; gone; up;;
 pause) sig STOP; sleep ${2:-6}; sig CONT;;
 immediate) alive && kill -QUIT $(pid); gone; up;;
 backend) kill -KILL $(children | tail -1);;
 stop) alive && kill -$(ispg && echo INT || echo TERM) $(pid); gone; up;;
 empty) sig KILL; gone; rm -rf $D; sleep 2; up;;
 image) sig STOP; rm -rf $W/old; cp -a $D $W/old; sig CONT;;
 old) sig KILL; gone; rm -rf $D; cp -a $W/old $D; up;;
 lock) sql $I -c "begin; lock $(storage $I holds) in share mode; select pg_sleep($2); commit" 2>&1 | grep . >>$LOG/log;;
 calm) touch $LOG/calm; sleep $2; rm $LOG/calm;;
 # Log that holds no rows makes the backlog large enough for the decoders; the slots show whether they ran.
 swell) [ $KIND = generator ] && return; for _ in $(seq $2); do sql 1 -c 'select pg_switch_wal()' >/dev/null; sleep 1; done
  for _ in $(seq 150); do sql 1 -c 'select count(*) from pg_replication_slots where temporary'; sleep .1; done | sort | uniq -c | xargs echo "times and temporary slots:" >>$LOG/notes;;
 hold) local j=$(tm pause --json 2>>$LOG/notes) a=$(now); sleep $2; [ -n "$j" ] && echo "$a $(now) $j" >>$LOG/pauses; for _ in $(seq 20); do tm resume >>$LOG/notes 2>&1 && break; sleep 1; done;;
 esac; }
# tour FILE T0: each line is SECONDS MACHINES FAULT [LENGTH]. The fault "outside" is made by whatever runs the machines.
tour(){ while read at who fault; do [[ $at = [0-9]* ]] || continue
  [[ $ROLE = client && ! $fault =~ calm|swell|image ]] && echo "$(($2+at)) $who $fault" >> $LOG/cells
  [[ ,$who, = *,$I,* ]] && { until_ $(($2+at)); strike $fault; } </dev/null &
 done < $1; wait; }
finish(){ [ $ROLE = client ] || return 0; touch $LOG/stop
 if [ $KIND = generator ]; then for _ in $(seq 150); do grep -qs '^done' $LOG/final && break; sleep 1; done; return; fi
 sleep 3; { until [ "$(sql 1 -c "select count(*) from pg_stat_activity where query like 'select step%' and state<>'idle'")" = 0 ]; do sleep 1; done
 tm wait --timeout 90s; tm verify; echo "verify exited with $?"
 for t in tellers:w,seq accounts:id,balance postings:id,amount,ref,account,at holds:id,amount quiet:w,n rare:w,n big:id,gen,pad bulk:id,gen,pad rates:id,v notes:gen; do
  q="select count(*),coalesce(sum(('x'||left(md5(concat_ws(',',${t#*:})),4))::bit(16)::int),0) from"; want=$(sql 1 -c "$q ${t%:*}")
  for side in 1 0; do got=$(for c in $COPIES; do [ $((c%2)) = $side ] && sql $c -c "$q $(storage $c ${t%:*})"; done | awk -F'|' '{a+=$1;b+=$2} END{if(NR)printf "%.0f|%.0f",a,b}')
   [ $KIND$side = lone0 ] || echo "${t%:*} $want $([ "$got" = "$want" ] && echo EQUAL || echo DIFFERENT $got)"; done; done; } > $LOG/final 2>&1; }
report(){ [ $ROLE = client ] || return 0
 if [ $KIND = generator ]; then cat $LOG/sum; head -c 1500 $LOG/bad; else python3 $HERE/real.py $LOG $BIG; fi
 python3 $HERE/status.py $LOG "$@"; cat $LOG/rec $LOG/notes $LOG/final 2>/dev/null | grep -v '^comparing\|^taking' | tail -60; }
down(){ sig KILL; [ -e $W/pids ] && kill -KILL $(cat $W/pids); rm -f $W/pid $W/pids; }
"$@"
