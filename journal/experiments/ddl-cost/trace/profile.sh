#!/usr/bin/env bash
# profile.sh FROM TO [OPTION OF THE BENCH]...: a traced run, and the stages and the replica's cores between two of its seconds.
here=$(dirname "$0")
export TRACE=${TRACE:-/tmp/trace} TIDEMARK_TMPDIR=${TIDEMARK_TMPDIR:-/tmp/trace-servers}
mkdir -p "$TIDEMARK_TMPDIR"; rm -rf "$TRACE"
timeout 200 "$here/replica.py" "$1" "$2" >"$TRACE.replica" 2>&1 &
# shellcheck disable=SC2086
[ -z "$KNOBS" ] || timeout 200 "$here/knobs.py" $KNOBS >"$TRACE.tried" 2>&1 &
"$here/run.sh" "${@:3}"
sleep 1; grep -qs ApplySession.write "$TRACE"/*.calls && wait
"$here/stages.py" "$1" "$2"
cat "$TRACE.replica"
[ -z "$KNOBS" ] || cat "$TRACE.tried"
