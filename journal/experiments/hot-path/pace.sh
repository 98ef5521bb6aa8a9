#!/usr/bin/env bash
# pace.sh SEED VARIANT...: the lag on core, for each of plain, tick, late and both. The checkout needs ../ddl-cost/trace/knobs.patch.
export TRACE=${TRACE:-/tmp/pace} LIMIT=150
for variant in "${@:2}"; do
  tick=3ms gated=0
  case $variant in tick | both) tick=10ms ;; esac
  case $variant in late | both) gated=1 ;; esac
  printf 'gated=%s' $gated >"$TRACE.knobs"
  "$(dirname "$0")/../comparison/run.py" "$variant" --source postgres --source-network namespace --workload core \
    --phases lag --peers none --catch-up 60 --warm-up 8 --seconds 24 --seed "$1" --set tick=$tick
done
