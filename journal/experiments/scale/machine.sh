#!/usr/bin/env bash
# One machine's part in a run. Run it as root, from the kit that kit.sh has made.
#
#   machine.sh FOLDER start HOST [standby]   Starts what FOLDER/cluster.toml gives HOST: a server, a node, or both
#   machine.sh FOLDER generator OPTION...    Starts the generator
#   machine.sh FOLDER check ARGUMENT...      Starts "tidemark generator check", which writes to check.log
#   machine.sh FOLDER drive ARGUMENT...      Starts Drive.java, which writes to drive.log
#   machine.sh FOLDER stop                   Ends what was started there
#   machine.sh FOLDER warm                   Writes most of the memory once: a host allocates it on first use
#
# FOLDER also needs the certificates from "tidemark certs", and gets the data. Logs and process ids go to LOGS, or else
# there too. The servers trust anyone who reaches them: use a private network.
set -euo pipefail
kit=$(dirname "$(readlink -f "$0")")
cd "$1"
logs=${LOGS:-$PWD}
binaries=${BINARIES:-/var/tmp/tidemark-postgres}
java=("${TIDEMARK_JAVA:-java}" "@$kit/lib/jvm.options" -XX:MaxRAMPercentage=40 -cp "$kit/classes:$kit/lib/*")
as_postgres=(setpriv --reuid postgres --regid postgres --clear-groups)
memory_mb=${MEMORY_MB:-$(awk '/MemTotal/ { print int($2 / 1024) }' /proc/meminfo)}

launch() {
  setsid "${@:2}" >>"$logs/$1.log" 2>&1 </dev/null &
  echo $! >"$logs/$1.pid"
}

create_server() {
  local host=$1 kind=$2 source
  source=$(sed -n 's|^source = .*@\(.*\)/.*|\1|p' cluster.toml)
  if [ "$host" = "$source" ] || [ "$kind" = standby ]; then
    tar xf "$kit/source.tgz"
    # A new server has no WAL files to recycle, and zeroing each would stop all commits for 50 ms.
    printf '%s\n' "wal_level = logical" "wal_init_zero = off" >>postgres/postgresql.conf
  else
    install -d -o postgres postgres
    "${as_postgres[@]}" "$binaries/bin/initdb" -D postgres -U postgres -A trust -E UTF8 --locale=C --no-sync >/dev/null
    echo "CREATE DATABASE bank" | "${as_postgres[@]}" "$binaries/bin/postgres" --single -D postgres postgres >/dev/null 2>&1
  fi
  printf 'host %s all all trust\n' all replication >>postgres/pg_hba.conf
  cat >>postgres/postgresql.conf <<SETTINGS
listen_addresses = '${LISTEN:-*}'
unix_socket_directories = ''
max_connections = 300
shared_buffers = $((memory_mb / 4))MB
max_wal_size = ${MAX_WAL_SIZE:-8GB}
log_min_messages = error
SETTINGS
  if [ "$kind" = standby ]; then
    touch postgres/standby.signal
    cat >>postgres/postgresql.conf <<SETTINGS
primary_conninfo = 'postgresql://postgres@$source'
primary_slot_name = standby
wal_retrieve_retry_interval = 500ms
SETTINGS
  fi
}

start() {
  local host=$1 kind=${2:-}
  launch usage "$kit/usage.py" record
  if grep -q "@$host/" cluster.toml || [ "$kind" = standby ]; then
    [ -e "$binaries" ] || { mkdir "$binaries" && tar xf "$kit/postgres.txz" -C "$binaries" && chmod -R a+rX "$binaries"; }
    [ -e postgres ] || { create_server "$host" "$kind" && sync -f cluster.toml; }
    launch postgres "${as_postgres[@]}" "$binaries/bin/postgres" -D postgres
  fi
  if grep -qF "[nodes.$host]" cluster.toml; then
    [ -e node ] || sync -f cluster.toml
    launch node "$kit/tidemark" node --config cluster.toml --name "$host"
  fi
}

generator() {
  launch generator "${java[@]}" tidemark.lab.Lab generator --data-dir generator "$@"
}

check() {
  launch check "${java[@]}" tidemark.lab.Lab generator check "$@"
}

drive() {
  launch drive "${java[@]}" -XX:-UseG1GC -XX:+UseZGC tidemark.lab.checker.Drive "$@"
}

# A process is ours if it still works in this folder. With QUIT, a server ends its sessions too.
stop() {
  local file pid
  for file in "$logs"/*.pid; do
    pid=$(cat "$file" 2>/dev/null) || continue
    if [[ $(readlink "/proc/$pid/cwd") == "$PWD"* ]]; then
      if [[ $file == */postgres.pid ]]; then kill -QUIT "$pid"; else kill -KILL "$pid"; fi
      while [ -e "/proc/$pid/cwd" ]; do sleep 0.1; done
    fi
    rm "$file"
  done
}

warm() {
  local cores
  cores=$(nproc)
  for _ in $(seq "$cores"); do
    python3 -c "import time; kept = b'x' * ($memory_mb * 3 // 4 // $cores << 20); time.sleep(3)" &
  done
  wait
}

"${@:2}"
