#!/usr/bin/env bash
# heap.sh FOLDER BENCH_OPTIONS: runs the bench, and counts the live heap of its nodes every two seconds.
set -uo pipefail
folder=$1
shift
mkdir -p "$folder"
./tidemark bench "$@" >"$folder/bench" 2>&1 &
bench=$!
while sleep 2 && kill -0 $bench 2>/dev/null; do
  for node in $(pgrep -x -P $bench java); do
    jcmd "$node" GC.class_histogram >"$folder/live-$node-$SECONDS" 2>&1
  done
done
awk '$1 == "Total" { print int($3 / 1048576), "MB", FILENAME }' "$folder"/live-* | sort -rn | head -5
