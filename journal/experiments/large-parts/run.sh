#!/bin/bash
# Usage, after "./tidemark demo" has run once: run.sh POSTGRES_BIN PORT CASE...   (see Trial.java)
set -eu
here=$(cd "$(dirname "$0")" && pwd) bin=$1 port=$2 data=$(mktemp -d) as=
shift 2
[ "$(id -u)" != 0 ] || { chown nobody "$data"; as="setpriv --reuid nobody --regid nogroup --clear-groups"; }
cd "$data"
$as "$bin/initdb" -D db -U postgres --auth=trust --locale=C -E UTF8 --no-sync >/dev/null
$as "$bin/pg_ctl" -s -w -D db -l db/log start \
  -o "-p $port -k '' -c shared_buffers=2GB -c max_wal_size=3GB -c wal_level=logical ${SETTINGS:-}"
trap '$as "$bin/pg_ctl" -s -D db -m immediate stop; rm -rf "$data"' EXIT
java -Xmx6g -cp "$here/../../../.build/lib/*" "$here/Trial.java" "$port" "$@"
