#!/bin/bash
# usage: large-table.sh DATA_DIRECTORY load | warm ROWS | cold CONNECTIONS   (PGPORT and so on name a PostgreSQL 18)
# Updates a second on a large table: in arrival order, sorted, and after reading ahead.
set -eu
export PGOPTIONS='-c enable_seqscan=off -c enable_bitmapscan=off -c enable_hashjoin=off -c enable_mergejoin=off -c jit=off -c synchronous_commit=off'
if [ "$2" = load ]; then
  exec psql -Xq <<'SQL'
CREATE TABLE account (f int8, id int8, n int8, memo text) WITH (fillfactor = 85);
INSERT INTO account SELECT 0, id, 0, repeat('x', 40) FROM generate_series(1, 10000000) id;
ALTER TABLE account ADD PRIMARY KEY (id);
CREATE TABLE undo (LIKE account);
CREATE INDEX ON undo (id, f);
VACUUM ANALYZE account;
CREATE FUNCTION ahead(ids int8[]) RETURNS int8 LANGUAGE sql SET enable_indexscan = off SET enable_bitmapscan = on
  SET effective_io_concurrency = 64 RETURN (SELECT max(f) FROM account WHERE id = ANY (ids));
CREATE FUNCTION batch(how text, size int, keys int) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  ids int8[] := ARRAY(SELECT id FROM (SELECT DISTINCT random(1, keys) id FROM generate_series(1, size)) d
    ORDER BY CASE how WHEN 'arrival' THEN hashint8(id * 7::int8) ELSE id END);
BEGIN
  PERFORM ahead(ids) WHERE how = 'ahead';
  WITH gone AS (
    UPDATE account t SET f = f + 1 FROM unnest(ids) k
    WHERE t.ctid = (SELECT ctid FROM account WHERE id >= k AND id <= k ORDER BY id DESC LIMIT 1) RETURNING old.*)
  INSERT INTO undo SELECT * FROM gone;
END $$;
SQL
fi
for how in arrival sorted ahead arrival sorted ahead arrival sorted ahead; do
  psql -Xq -c 'TRUNCATE undo'
  if [ "$2" = warm ]; then
    cpu="SELECT split_part(pg_read_file('/proc/self/schedstat', 0, 99), ' ', 1)"
    psql -XAtq -c "$cpu" -c "DO 'BEGIN FOR i IN 1..60000 / $3 LOOP PERFORM batch(''$how'', $3, 1000000); COMMIT; END LOOP; END'" -c "$cpu" |
      xargs | awk -v how=$how '{ print how, ($2 - $1) / 6e7, "us a row" }'
  else
    psql -XAtq -c CHECKPOINT -c "SELECT pg_relation_filepath(unnest('{account, account_pkey}'::regclass[]))" |
      while read -r path; do
        for file in "$1/$path"*; do dd of="$file" oflag=nocache conv=notrunc,fdatasync count=0 status=none; done
      done
    echo "SELECT batch('$how', 1000, 10000000)" | pgbench -n -c "$3" -t $((48 / $3)) -f - 2>&1 |
      awk -v how=$how '/^tps/ { print how, $3 * 1000, "rows/s" }'
  fi
done
