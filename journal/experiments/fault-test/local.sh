#!/bin/bash
# local.sh KIT KIND DECODING TIMETABLE FOLDER PORT: a whole run on this machine, without partitions, full disks, clocks or power losses.
kit=$1 kind=$2 decoding=$3 timetable=$4 folder=$5 port=$6
python=${PYTHON:-python3}
mkdir "$folder" || exit 2
cat > "$folder/settings.json" <<END
{"kind": "$kind", "decoding": "$decoding", "port": $port, "rate": 100, "batch_rows": 500000,
 "kit": "$kit", "disk": "$folder/disk", "work": "$folder/work", "logs": "$folder/logs"}
END
names=$(cd "$kit" && $python -B -c "import layout; print(*layout.ROLES['$kind'])")

everywhere() {
  for name in $names; do
    $python -B "$kit/machine.py" "$folder/settings.json" "$name" "$@" &
  done
  wait
}

trap 'everywhere down' EXIT
everywhere start
everywhere follow "$timetable" $(($(date +%s) + 10))
everywhere finish
everywhere promote planned
everywhere promote lost
$python -B "$kit/judge.py" "$folder/settings.json"
