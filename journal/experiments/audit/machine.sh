#!/bin/bash
# One machine's part in a run: machine.sh FUNCTION [ARGUMENTS]. README.md lists the variables.
HERE=$(dirname "$(readlink -f "$0")"); K=$AUDIT_KIT; I=$AUDIT_INDEX; KIND=$AUDIT_KIND; LOG=$AUDIT_LOG; D=$AUDIT_DISK/d; W=$AUDIT_WORK
J=${AUDIT_JAVA:-java}; BIG=${AUDIT_BIG:-200000}; SHARDS=${AUDIT_SHARDS:-3}; PG=${AUDIT_PG:-$W/pg}/bin; HOSTS=($AUDIT_HOSTS)
R=(client source coordination coordination coordination queue queue queue capture capture capture capture gate gate apply apply apply head head $(yes copy | head -$((SHARDS*2))))
HEADS="17 18" PAGES="12 13 16" COPIES=$(seq 19 $((18+SHARDS*2)))
[ $KIND = lone ] && R=(client source run copy) HEADS=3 PAGES=2 COPIES=3
# PostgreSQL is read by one capture, with one spare. The other two machines are a second site.
[ $KIND = postgres ] && R[9]=copy R[11]=apply FAR=9
BATCH=bulk; [ $KIND = generator ] && BATCH=statements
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
# With AUDIT_QUIET the second capture carries nothing but the table that is seldom written.
plan(){ [ -z "$AUDIT_QUIET" ] && echo '"public.statements" = "0-11"' && return
 for t in accounts postings holds statements; do echo "\"public.$t\" = [0,2]"; done; echo '"public.branches" = 1'; }
conf(){
 if [ $KIND = generator ]; then echo "source = \"generator://$(list 0 0)\""; else echo "source = $(uri 1)"; fi
 echo "channels = ${AUDIT_CHANNELS:-40}"
 if [ $KIND = lone ]; then printf '%s\n' "replica = $(uri 3)" "data-dir = \"$D\"" 'queue.cap = "16MB"' 'queue.rollover = "1MB"' 'apply.skew = "256kB"'; return; fi
 [ $KIND = generator ] && printf '%s\n' 'captures = 2' '[plan]' "$(plan)"
 [ -n "$FAR" ] && printf '%s\n' '[plan]' '"public.bulk" = "0-11"' '[sites.recovery]' "replica = $(uri $FAR)"
 echo "[tls]
dir = \"$K/certs\"
[sites.main]
heads = [$(uri 17),$(uri 18)]
shards = [$(for s in $(seq 19 2 $((18+SHARDS*2))); do echo -n "[$(uri $s),$(uri $((s+1)))],"; done)]"
 for i in $(seq 2 16); do [ $i = "$FAR" ] || printf '%s\n' "[nodes.n$i]" "host = \"$(host $i)\"" "port = $(port $i)" "roles = [\"${R[$i]}\"]" "data-dir = \"$D/n$i\"" "$([ $KIND$i = postgres11 ] && echo 'site = "recovery"')"; done; }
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
 else c="$TM node --config $W/c.toml --name n$I --listen $(list 5 $I)"; fi
 setsid $c >>$LOG/log 2>&1 </dev/null & echo $! > $W/pid
 ispg || while p=$(awk '/VmRSS/{print int($2/1024)}' /proc/$!/status) && [ -n "$p" ]; do echo $(date +%s) $p; sleep 1; done >>$LOG/memory 2>/dev/null </dev/null & }
# The second of each pair starts late, so that the first leads.
start(){ mkdir -p $W $LOG $AUDIT_DISK; conf > $W/c.toml
 [ -e $PG ] || { mkdir -p $W/pg; tar xf $K/pg.txz -C $W/pg; chmod -R a+rX $W; }
 case $KIND$ROLE in
 generatorclient) for p in 0 1; do setsid ${TM/-Xmx512m/-Xmx3g} generator --workload $K/workload.toml --size ${AUDIT_SIZE:-1} --rate ${AUDIT_RATE:-25000} --data-dir $AUDIT_DISK/g$p --listen $([ $p = 0 ] && list 0 0 || echo 127.0.0.1:$(port 0 1)) >$LOG/g$p 2>&1 </dev/null & echo $! >> $W/pids; done;;
 *client) until sql 1 -c select >/dev/null 2>&1; do sleep .2; done; sql 1 -v big=$BIG -1f $HERE/real.sql;;
 *) ispg || until [ $KIND = generator ] || sql 1 -c "table never" >/dev/null 2>&1; do sleep .5; done; ispg || sleep 4; [[ $I =~ ^(10|11|13)$ ]] && sleep 12; up;; esac; }
record(){ [ $ROLE = client ] || return 0; local c="$J -Dpages=$(list 5 $PAGES) -cp $K/classes:$K/lib/*"
 [ $KIND = lone ] || for s in key trust; do c="$c -Djavax.net.ssl.${s}Store=$K/certs/$s.p12 -Djavax.net.ssl.${s}StorePassword=secret"; done
 tm wait --lsn 0/1 --timeout 200s 2>&1 | tail -1
 if [ $KIND = generator ]; then setsid $c -Dsource=$(host 0) -Xmx12g -XX:+UseZGC Gen $LOG $(port 0) $(port 0 1) $(list 0 $HEADS) $(list 0 $COPIES) $W/reads 'tidemark_data.current_@_#' >$LOG/rec 2>&1 </dev/null &
 else setsid $c -Dfar=$(list 0 $FAR) -Dpace=${AUDIT_PACE:-16} "-Dwait=$TM wait --config $W/c.toml" Real $LOG $(list 0 1) $(list 0 $HEADS) >$LOG/rec 2>&1 </dev/null & fi; echo $! >> $W/pids; }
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
 full) [ -n "$AUDIT_HOSTS" ] || return; fallocate -l $(($(df -B1 --output=avail $AUDIT_DISK | tail -1)-50000000)) $AUDIT_DISK/fill
  timeout $2 sh -c "while :; do cat /dev/zero >>$AUDIT_DISK/fill; sleep .1; done" 2>/dev/null; rm $AUDIT_DISK/fill; sleep 1; up;;
 clock) [ -n "$AUDIT_HOSTS" ] || return; python3 -c "import time as t; t.clock_settime(0,t.time()+$2); t.sleep($3); t.clock_settime(0,t.time()-$2)";;
 load) touch $LOG/load;;
 huge) [ $KIND = generator ] || sql 1 -c 'insert into huge select seq+2 from tellers where w=33 returning n' >>$LOG/huge;;
 # amid MB FAULT: strikes once a copy's storage of the batch's table has grown by so much.
 amid) local c=${COPIES##*[$' \n']}; [[ $ROLE = copy ]] && c=$I; local q="select pg_relation_size('$(storage $c $BATCH)')>>20"; local was=$(sql $c -c "$q") end=$((SECONDS+200))
  until (( $(sql $c -c "$q" 2>/dev/null)+0 >= was+$2 )); do ((SECONDS<end)) || { echo "NEVER AMID" >>$LOG/log; return; }; sleep .1; done; strike "${@:3}";;
 tamper) sql $I -c "update $(storage $I holds) set amount=amount+1" -c "update $(storage $I accounts) set balance=balance+1" >>$LOG/log 2>&1;;
 calm) touch $LOG/calm; sleep $2; rm $LOG/calm;;
 # Log that holds no rows makes the backlog large enough for the decoders; the slots show whether they ran.
 swell) [ $KIND = generator ] && return; for _ in $(seq $2); do sql 1 -c 'select pg_switch_wal()' >/dev/null; sleep 1; done
  for _ in $(seq 150); do sql 1 -c 'select count(*) from pg_replication_slots where temporary'; sleep .1; done | sort | uniq -c | xargs echo "times and temporary slots:" >>$LOG/notes;;
 hold) local j=$(tm pause --json 2>>$LOG/notes) a=$(now); sleep $2; [ -n "$j" ] && echo "$a $(now) $j" >>$LOG/pauses; for _ in $(seq 20); do tm resume >>$LOG/notes 2>&1 && break; sleep 1; done;;
 esac; }
# tour FILE T0: each line is SECONDS MACHINES FAULT [LENGTH]. The fault "outside" is made by whatever runs the machines.
tour(){ while read at who fault; do [[ $at = [0-9]* ]] || continue
  [[ $ROLE = client && ! $fault =~ calm|swell|image|load|huge ]] && echo "$(($2+at)) $who $fault" >> $LOG/cells
  [[ ,$who, = *,$I,* ]] && { until_ $(($2+at)); strike $fault; } </dev/null &
 done < $1; wait; }
finish(){ [ $ROLE = client ] || return 0; touch $LOG/stop
 if [ $KIND = generator ]; then for _ in $(seq 150); do grep -qs '^done' $LOG/final && break; sleep 1; done; return; fi
 sleep 3; { until [ "$(sql 1 -c "select count(*) from pg_stat_activity where query like 'select step%' and state<>'idle'")" = 0 ]; do sleep 1; done
 tm wait --timeout 150s; [ -z "$FAR" ] || tm wait --site recovery --timeout 150s; tm verify; echo "verify exited with $?"
 for t in tellers:w,seq accounts:id,balance postings:id,amount,ref,account,at holds:id,amount quiet:w,n rare:w,n big:id,gen,pad bulk:id,gen,pad rates:id,v notes:gen; do
  q="select count(*),coalesce(sum(('x'||left(md5(concat_ws(',',${t#*:})),4))::bit(16)::int),0) from"; want=$(sql 1 -c "$q ${t%:*}")
  for side in 1 0 ${FAR:+far}; do got=$(for c in $COPIES $FAR; do [ $([ $c = "$FAR" ] && echo far || echo $((c%2))) = $side ] && sql $c -c "$q $(storage $c ${t%:*})"; done | awk -F'|' '{a+=$1;b+=$2} END{if(NR)printf "%.0f|%.0f",a,b}')
   [ $KIND$side = lone0 ] || echo "${t%:*} $want $([ "$got" = "$want" ] && echo EQUAL || echo DIFFERENT $got)"; done; done; } > $LOG/final 2>&1; }
# promote planned|lost, after finish. The writers start again, and machine 2 promotes the second site, or the first once the source is killed.
promote(){ local at=$HEADS how="--source-lost ${FAR:+--site main}" h; [ $1 = planned ] && at=$FAR how="--site recovery"
 [ $KIND != generator -a -n "$at" ] || return 0; rm -f $LOG/stop; sleep 12
 [ $I$1 = 1lost ] && sig KILL
 [ $I = 2 ] && { sleep 2; local t=$SECONDS; tm promote $how --yes --json 2>>$LOG/promotion | cut -c-2000; echo "took $((SECONDS-t)) s"; }
 [ $ROLE = client ] || return 0
 for _ in $(seq 150); do for h in $at; do sql $h -c "table tidemark.promotion" -c "insert into postings(id,amount) values(-1,0)" &>/dev/null && break 2; done; sleep 1; done; sleep 8
 { $J -cp $K/classes:$K/lib/* Real $LOG/$1 - $(list 0 $h) $(sql $h -c 'select tidemark.consistent_lsn()')
 sql $h -c "select 'the sequence is ahead: '||(ref=(select max(ref) from postings)) from postings where id=-1" -c "update accounts set balance=-1 where id=1" -c "insert into tellers values(1,1)" \
  -c "begin; insert into postings(id,amount,account) values(-2,0,-2); rollback" 2>&1 | grep -v '^DETAIL\|^CONTEXT' | cut -c-110
 [ $1 = planned ] || exit 0; local q="select string_agg(seq::text,',' order by w) from tellers"
 [ "$(sql 1 -c "$q")" = "$(sql $h -c "$q")" ] && echo "planned: EQUAL to the source" || echo "planned: DIFFERENT from the source"
 sql 1 -c 'set default_transaction_read_only=off' -c 'alter database bank reset default_transaction_read_only' -c "select count(pg_terminate_backend(pid)) from pg_stat_activity where application_name like '%JDBC%'" >/dev/null; } 2>&1 | tee -a $LOG/final; }
report(){ [ -e $LOG/memory ] && echo "$ROLE: at most $(cut -d' ' -f2 $LOG/memory | sort -n | tail -1) MB, out of memory $(grep -c OutOfMemory $LOG/log) times"
 [ -e $LOG/log ] && grep -A1 'STRIKE amid' $LOG/log >/dev/null && grep 'STRIKE\|NEVER' $LOG/log | grep -A1 'STRIKE amid' | tail -1
 [ $ROLE = client ] || return 0
 if [ $KIND = generator ]; then cat $LOG/sum; head -c 1500 $LOG/bad; else python3 $HERE/real.py $LOG $BIG $(list 0 $FAR); fi
 python3 $HERE/status.py $LOG "$@"; cat $LOG/rec $LOG/notes $LOG/final 2>/dev/null | grep -v '^comparing\|^taking\|^At \|^  changed' | awk '/EQUAL$/{n++;next}1;END{print n,"times EQUAL"}' | tail -40; }
down(){ sig KILL; [ -e $W/pids ] && kill -KILL $(cat $W/pids); rm -f $W/pid $W/pids; }
"$@"
