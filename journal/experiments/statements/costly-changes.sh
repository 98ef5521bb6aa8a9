#!/bin/bash
# usage: costly-changes.sh TIDEMARK   (PGHOST, PGPORT and PGUSER name a server with wal_level = logical)
# What apply's backends spend on updates beside a large value, and on deletes beside a GIN index.
set -eu
dir=$(mktemp -d) uri=postgresql://$PGUSER@$PGHOST:$PGPORT
sql() { psql -XAtq "$uri/$1" -c "$2"; }
await() { until [ "$(sql dst "$1" 2>/dev/null)" = t ]; do kill -0 "$run"; sleep 0.1; done; }
cpu() {
  sql dst "SELECT sum(split_part(pg_read_file('/proc/' || pid || '/schedstat', 0, 99), ' ', 1)::int8)::int8 / 1000000
    FROM pg_stat_activity WHERE application_name ^@ 'tidemark apply'"
}
measure() {
  local lsn used began
  lsn=$(sql dst 'SELECT pg_current_wal_insert_lsn()') used=$(cpu) began=$(date +%s%3N)
  sql src "$1"
  await "$2"
  echo "$(($(date +%s%3N) - began)) ms, $(($(cpu) - used)) ms of CPU, $(sql dst "SELECT pg_size_pretty(pg_current_wal_insert_lsn() - '$lsn')")"
}
sql postgres 'CREATE DATABASE src'
sql postgres 'CREATE DATABASE dst'
sql src "CREATE TABLE files (id int PRIMARY KEY, views int, body text);
  INSERT INTO files SELECT g, 0, (SELECT string_agg(md5(i::text), '') FROM generate_series(1, 7800) i) FROM generate_series(1, 400) g;
  CREATE TABLE docs (id int PRIMARY KEY, doc jsonb);
  INSERT INTO docs SELECT g, (SELECT jsonb_object_agg('k' || i, md5((g * i)::text)) FROM generate_series(1, 25) i) FROM generate_series(1, 20000) g;
  CREATE INDEX ON docs USING gin (doc)"
"$1" run --source "$uri/src" --replica "$uri/dst" --data-dir "$dir/data" "${@:2}" >"$dir/log" 2>&1 &
run=$!
await 'SELECT count(*) = 20000 FROM docs'
sql src 'INSERT INTO docs VALUES (0)'
await 'SELECT count(*) = 20001 FROM docs'
measure "DO 'BEGIN FOR i IN 1..5 LOOP UPDATE files SET views = views + 1; COMMIT; END LOOP; END'" 'SELECT views = 5 FROM files WHERE id = 1'
measure 'DELETE FROM docs' 'SELECT count(*) = 0 FROM docs WHERE id = 1'
kill $run
wait $run || true
sql postgres 'SELECT count(pg_drop_replication_slot(slot_name)) FROM pg_sleep(1), pg_replication_slots' >/dev/null
sql postgres 'DROP DATABASE src (FORCE)'
sql postgres 'DROP DATABASE dst (FORCE)'
rm -r "$dir"
