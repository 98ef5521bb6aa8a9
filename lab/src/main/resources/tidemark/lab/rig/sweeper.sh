# Outlives the program that started it, to clean up after it however it ends.
# Reads "started SIGNAL:PID" and "ended SIGNAL:PID" until its input closes, then sends each process
# that is left its signal, waits for them to go, and removes the folder named by $1.
trap '' INT TERM HUP
live=
while read -r event entry; do
  if [ "$event" = started ]; then
    live="$live $entry"
  else
    rest=
    for other in $live; do [ "$other" = "$entry" ] || rest="$rest $other"; done
    live=$rest
  fi
done

for entry in $live; do
  kill -s "${entry%:*}" "${entry#*:}"
  kill -s CONT "${entry#*:}"
done

# An orphan that nobody reaps still answers to kill, but holds nothing.
running() { kill -0 "$1" && ! grep -qs '^State:.*zombie' "/proc/$1/status"; }

patience=200
for entry in $live; do
  while running "${entry#*:}"; do
    patience=$((patience - 1))
    if [ "$patience" -lt 0 ]; then
      kill -s KILL "${entry#*:}"
      break
    fi
    sleep 0.05
  done
done
rm -rf -- "$1"
