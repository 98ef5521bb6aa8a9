#!/bin/bash
# local.sh KIT lone|postgres|generator TOUR FOLDER [PORT]: a whole run on this machine, at a modest load. It needs root.
export AUDIT_KIT=$1 AUDIT_KIND=$2 AUDIT_PORT=${5:-17000} AUDIT_SHARDS=${AUDIT_SHARDS:-2} AUDIT_SIZE=0.1 AUDIT_CHANNELS=12 AUDIT_BIG=30000 AUDIT_PACE=${AUDIT_PACE:-80} AUDIT_RATE=${AUDIT_RATE:-2000} AUDIT_BUFFERS=128MB
export TIDEMARK_PORTS=$((AUDIT_PORT+300))-$((AUDIT_PORT+399))
last=$((18+2*AUDIT_SHARDS)); [ $2 = lone ] && last=3; dir=$4; mkdir $dir || exit 2
all(){ for i in $(seq 0 $last); do AUDIT_INDEX=$i AUDIT_LOG=$dir/log/$i AUDIT_DISK=$dir/disk/$i AUDIT_WORK=$dir/run/$i $AUDIT_KIT/machine.sh "$@" & done; wait; }
trap 'all down; sleep 1; rm -rf $dir/disk $dir/run' EXIT
all start; all record; all tour $1/$3 $(($(date +%s)+15)); sleep 10; all finish; all promote planned; all promote lost; [ $2 = lone ] && cp $dir/log/2/pauses $dir/log/0; all report
