#!/usr/bin/env bash
# figures.sh PART...: one run of each named part of the figures for row versions, with the checkout in the current directory.
# "release" and "baseline" are for checkouts of those commits. The baseline needs ../baseline-load.patch.
run() { "$(dirname "$0")/run.py" "$part" --source postgres "$@"; }
apart() { run --source-network namespace "$@"; }
bank=(--warm-up 12 --seconds 15) core=(--workload core --warm-up 8 --seconds 30) lag=(--phases lag --peers none --catch-up 90)

for part in "$@"; do
  began=$SECONDS
  case $part in
    bank) apart "${bank[@]}" --backlog 2100000 --peers physical --catch-up 90 ;;
    core) apart "${core[@]}" --backlog 2100000 --peers physical --catch-up 90 ;;
    logical) apart "${bank[@]}" --backlog 500000 --peers native --catch-up 90 --set decoding=logical ;;
    release) apart "${bank[@]}" --backlog 2100000 --peers none ;;
    baseline) run "${bank[@]}" --backlog 500000 --peers none ;;
    batch) apart "${lag[@]}" --warm-up 8 --seconds 40 --batch 5000000 ;;
    batch-core) apart "${lag[@]}" --warm-up 8 --seconds 40 --batch 5000000 --workload core ;;
    tables) apart "${lag[@]}" "${core[@]}" --tables 2000 ;;
    source) apart --phases source --backlog 600000 --peers physical ;;
    four) "$(dirname "$0")/run.py" four "${lag[@]}" --warm-up 12 --seconds 30 --rate 100000 ;;
    four-long) "$(dirname "$0")/run.py" "$part" "${lag[@]}" --warm-up 8 --seconds 120 --rate 100000 ;;
    four-core) "$(dirname "$0")/run.py" "$part" "${lag[@]}" --warm-up 8 --seconds 120 --rate 100000 --workload core ;;
    *) echo "ERROR: there is no part $part" >&2 && exit 2 ;;
  esac
  echo "($((SECONDS - began)) s)"
done
