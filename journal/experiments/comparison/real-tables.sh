#!/usr/bin/env bash
# real-tables.sh PART...: one run of each named part of docs/performance.md, with the checkout in the current directory.
# "release-*" are for a checkout of 04c07c65, and "baseline" for one of c4e923e with ../baseline-load.patch.
# SMALLER is their backlog, and BANK_PEERS the peers of "bank". MORE has further options, such as --peers-first.
# After each part come its seconds, and those that the host withheld from the cores.
read -ra more <<<"${MORE:-}"
smaller=${SMALLER:-1000000}
run() { "$(dirname "$0")/run.py" "$part" "$@" "${more[@]}"; }
apart() { run --source postgres --source-network namespace --catch-up 200 "$@"; }
stolen() { awk '$1 == "cpu" { print int($9 / 100) }' /proc/stat; }
bank=(--warm-up 10 --seconds 12) core=(--workload core --warm-up 8 --seconds 30) today=(--layout tables --where)

for part in "$@"; do
  began=$SECONDS before=$(stolen)
  case $part in
    core) TIMELINE=1 apart "${today[@]}" "${core[@]}" --backlog 4200000 --peers physical ;;
    bank) apart "${today[@]}" "${bank[@]}" --backlog 1000000 --peers "${BANK_PEERS:-physical}" ;;
    release-core) apart "${core[@]}" --backlog "$smaller" --peers none ;;
    release-bank) apart "${bank[@]}" --backlog "$smaller" --peers none ;;
    baseline) run --source postgres "${bank[@]}" --backlog "$smaller" --peers none ;;
    reports) apart "${today[@]}" "${core[@]}" --phases lag --reports 2 --peers none ;;
    queued) apart "${today[@]}" --workload core --phases queued --backlog 2500000 --peers none ;;
    five) run "${today[@]}" --workload core --phases lag --size 0.3 --rate 125000 --warm-up 10 --seconds 22 ;;
    *) echo "ERROR: there is no part $part" >&2 && exit 2 ;;
  esac
  echo "($((SECONDS - began)) s, $(($(stolen) - before)) stolen)"
done
