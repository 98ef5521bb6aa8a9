#!/usr/bin/env bash
# Starts a source on PORT, a replica on the next one, and a replicator between them. It needs root, and a bench that has unpacked PostgreSQL 18.
# Usage: pair.sh LAUNCHER FOLDER PORT
set -euo pipefail
bin=$(echo /tmp/tidemark-cache-0/18*/bin)
install -d -o nobody "$2"
for port in "$3" $(($3 + 1)); do
  runuser -u nobody -- "$bin/initdb" -N -U postgres -E UTF8 --locale C -D "$2/$port" >/dev/null
  runuser -u nobody -- "$bin/pg_ctl" -s -D "$2/$port" -l "$2/$port.log" start \
    -o "-p $port -k /tmp -c wal_level=logical -c shared_buffers=1GB -c max_locks_per_transaction=512"
done
setsid "$1" run --source "postgresql://postgres@127.0.0.1:$3/postgres" --replica "postgresql://postgres@127.0.0.1:$(($3 + 1))/postgres" \
  --data-dir "$2/data" "${@:4}" >"$2/run.log" 2>&1 &
echo $! >"$2/pid"
