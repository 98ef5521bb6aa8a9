#!/usr/bin/env bash
# Takes all of a reader's figures at once, each on two cores of its own from FIRST_CORE on, and the first release's beside them.
# Usage: quiet.sh FIRST_RELEASES_LAUNCHER FIRST_CORE FOLDER
set -uo pipefail
here=$(dirname "$0") core=$2 out=$3 port=${PORT:-6000}
measure() { # NAME LAUNCHER SCRIPT [ARGUMENT]...
  (
    taskset -pc "$core,$((core + 1))" $BASHPID >/dev/null
    "$here/pair.sh" "$2" "$out/$1" "$port" --channels 4 2>/dev/null
    until grep -q "open for reading" "$out/$1/run.log"; do sleep 1; done
    timeout 200 "$here/$3" "postgresql://postgres@127.0.0.1:$port/postgres" "postgresql://postgres@127.0.0.1:$((port + 1))/postgres" "${@:4}"
    kill "$(cat "$out/$1/pid")"
    head -qn 1 "$out/$1"/*/postmaster.pid | xargs kill -QUIT
  ) >"$out/$1.txt" 2>&1 &
  core=$((core + 2)) port=$((port + 2))
}
mkdir -p "$out"
measure first "$1" cost.py
measure now ./tidemark cost.py
measure parent ./tidemark parent.py
measure cutoff ./tidemark cutoff.py 1000000 60
wait
tail -n 12 "$out"/*.txt
