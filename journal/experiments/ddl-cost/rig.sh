# shellcheck shell=bash
# Source this as root, from the top of the repository: a source with many idle tables, a replica, and `tidemark run`.
# B is a folder with PostgreSQL's programs.
D=/tmp/ddl-rig TM=$PWD/tidemark HERE=$PWD/journal/experiments/ddl-cost
export TIDEMARK_CONFIG=$D/tidemark.toml
S() { psql -XqAt -h 127.0.0.1 -p 9901 -U postgres "$@"; }
R() { psql -XqAt -h 127.0.0.1 -p 9902 -U postgres "$@"; }
pg() { (cd / && setpriv --reuid nobody --regid nogroup --clear-groups "$B/$1" "${@:2}" >/dev/null); }

# up TABLES
up() {
  install -d -o nobody $D
  for port in 9901 9902; do
    pg initdb -D $D/$port -U postgres -A trust -N
    printf '%s\n' port=$port wal_level=logical "unix_socket_directories=''" "log_line_prefix='%m %p %a '" >>$D/$port/postgresql.conf
    pg pg_ctl -D $D/$port -l $D/$port.log -w start
  done
  S <<SQL
CREATE TYPE state AS ENUM ('a', 'b');
SELECT format('CREATE TABLE t%s (id int8 PRIMARY KEY, a numeric(18,2), b varchar(40), c timestamptz, d uuid, e jsonb, f state, g int);
  CREATE INDEX ON t%1\$s (g);
  INSERT INTO t%1\$s SELECT i, i, i, now(), gen_random_uuid(), ''{}'', ''a'', i FROM generate_series(1, 100) i', n)
FROM generate_series(1, $1) n \gexec
CREATE TABLE j (id int8, d int, v text, PRIMARY KEY (id, d)) PARTITION BY RANGE (d);
CREATE INDEX ON j (v);
CREATE TABLE j0 PARTITION OF j FOR VALUES FROM (0) TO (1);
CREATE TABLE j1 PARTITION OF j FOR VALUES FROM (1) TO (2);
CREATE TABLE beat (id int PRIMARY KEY, n int8);
INSERT INTO beat VALUES (1, 0);
ANALYZE;
SQL
  printf '%s = "postgresql://postgres@127.0.0.1:%s/postgres"\n' source 9901 replica 9902 >$D/tidemark.toml
  echo 'decoding = "physical"' >>$D/tidemark.toml
}

# Prints the milliseconds until a commit that was made before the start is visible.
start() {
  local wanted began
  wanted=$(S -c 'UPDATE beat SET n = n + 1 RETURNING n') began=$(date +%s%3N)
  (cd $D && exec "$TM" run) >$D/run.log 2>&1 &
  echo $! >$D/pid
  for _ in {1..1000}; do
    [ "$(R -c 'SELECT n FROM beat' 2>/dev/null)" = "$wanted" ] && break
    sleep 0.05
  done
  echo "start $(($(date +%s%3N) - began))"
}

stop() { kill "$(<$D/pid)" && tail --pid="$(<$D/pid)" -s 0.1 -f /dev/null; }

down() { for port in 9901 9902; do pg pg_ctl -D $D/$port -m immediate stop; done; rm -rf $D; }

# changes ROUNDS
changes() { /usr/bin/python3 "$HERE/changes.py" "$1"; }
