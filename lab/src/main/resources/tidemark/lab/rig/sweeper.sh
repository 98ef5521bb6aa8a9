# Outlives the program that started it, to clean up after it however it ends.
# Reads "started SIGNAL:PID" and "ended SIGNAL:PID" until its input closes, then sends each process
# that is left its signal, waits for them to go, and removes the folder named by $1.
trap '' INT TERM HUP

# A busy machine reuses a pid within a minute, so a process is known by its start time too.
born() { sed 's/.*) //' "/proc/$1/stat" | cut -d' ' -f20; }

live=
while read -r event entry; do
  if [ "$event" = started ]; then
    live="$live $entry@$(born "${entry#*:}")"
  else
    rest=
    for other in $live; do [ "${other%@*}" = "$entry" ] || rest="$rest $other"; done
    live=$rest
  fi
done

# Sets $pid. An orphan that nobody reaps still answers to kill, but holds nothing.
running() {
  pid=${1#*:}
  pid=${pid%@*}
  kill -0 "$pid" && [ "$(born "$pid")" = "${1#*@}" ] && ! grep -qs '^State:.*zombie' "/proc/$pid/status"
}

for entry in $live; do
  if running "$entry"; then
    kill -s "${entry%:*}" "$pid"
    kill -s CONT "$pid"
  fi
done

patience=200
for entry in $live; do
  while running "$entry"; do
    patience=$((patience - 1))
    if [ "$patience" -lt 0 ]; then
      kill -s KILL "$pid"
      break
    fi
    sleep 0.05
  done
done
rm -rf -- "$1"
