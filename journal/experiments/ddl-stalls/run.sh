#!/usr/bin/env bash
# Runs the lag phase of `core` with the source sampled and the nodes traced. Its arguments go to the bench: --warm-up 8 --seconds 30
# With PLAIN=1 the nodes are not traced, and so start from their archive of classes.
here=$PWD/journal/experiments/ddl-stalls
export TRACE=${TRACE:-/tmp/trace}
rm -rf "$TRACE-source"; mkdir -p "$TRACE-source"
TRACE=$TRACE-source "$here/source.py" record &
sampler=$!
options=(--workload core --layout tables "$@")
if [ -n "${PLAIN:-}" ]; then
  TIMELINE=1 journal/experiments/comparison/run.py plain --source postgres --source-network namespace --catch-up 20 --phases lag "${options[@]}"
else
  METHODS=$here/methods.txt journal/experiments/ddl-cost/trace/run.sh "${options[@]}"
fi
kill $sampler
TRACE=$TRACE-source "$here/source.py" show
[ -n "${PLAIN:-}" ] || MOST=4 "$here/stalls.py"
