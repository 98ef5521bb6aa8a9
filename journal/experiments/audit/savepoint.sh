#!/bin/bash
# savepoint.sh KIT FOLDER PORT 15|18: restarts "run" while a large savepoint is open, then rolls that back. The last two lines must be equal.
export AUDIT_KIT=$1 AUDIT_KIND=lone AUDIT_PORT=$3 AUDIT_BIG=60000 AUDIT_CHANNELS=4 AUDIT_BUFFERS=128MB; dir=$2; v=$4
m(){ local i=$1; shift; AUDIT_PG=$([ $i$v = 115 ] && echo /usr/lib/postgresql/15) AUDIT_INDEX=$i AUDIT_LOG=$dir/log/$i AUDIT_DISK=$dir/disk/$i AUDIT_WORK=$dir/run/$i $AUDIT_KIT/machine.sh "$@"; }
trap 'for i in 2 1 3; do m $i down; done' EXIT
[ -e $dir ] || { for i in 0 1 2 3; do m $i start & done; wait; }
follow(){ local l=$(m 0 sql 1 -c 'update quiet set n=n+1 where w=0' -c 'select pg_current_wal_lsn()'); until m 0 sql 3 -c "call tidemark.wait_for_lsn('$l','5 s')" 2>/dev/null; do sleep .5; done; }
idle(){ sleep 1; until [ "$(m 0 sql 1 -c "select count(*) from pg_stat_activity where state='active' and query like '%big%' and pid<>pg_backend_pid()")" = 0 ]; do sleep .3; done; }
follow
{ echo "begin; update big set gen=7 where id=1; savepoint k; update big set gen=5 where id>40000; release k; savepoint a; update big set gen=-1 where id between 2 and 15000; savepoint b; update big set gen=-2 where id between 15001 and 30000; release b;"; idle
  { follow; m 2 strike kill 1; follow; } >&2
  echo "update big set gen=-1 where id between 30001 and 30010;"; idle; follow >&2; echo "rollback to a; commit;"; } | m 0 sql 1
follow; echo "rows by generation on the source, and on the replica:"; for i in 1 3; do m 0 sql $i -c 'select gen,count(*) from big group by 1 order by 1' | xargs; done
