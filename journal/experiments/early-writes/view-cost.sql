-- What hide-tags.sql costs a reader. Run with psql as a superuser in an empty database; it prints the best of nine rounds.
-- The views have the product's conditions on the bounds, and none of its guards, so the shares here are upper bounds.
SET max_parallel_workers_per_gather = 0; SET jit = off;
CREATE TABLE consistent AS SELECT 100::int8 AS lsn;
CREATE TABLE tags (first_tag int8, last_tag int8, commit_lsn int8);
CREATE FUNCTION lsn() RETURNS int8 LANGUAGE plpgsql STABLE SET search_path = public AS 'BEGIN RETURN (TABLE consistent); END';
CREATE FUNCTION hidden() RETURNS int8multirange LANGUAGE plpgsql STABLE SET search_path = public AS $$
BEGIN
  RETURN (
    SELECT coalesce(range_agg(int8range(first_tag, last_tag + 1)) + range_agg(int8range(-last_tag, 1 - first_tag)), '{}')
    FROM tags WHERE commit_lsn = 9223372036854775807 OR commit_lsn > (SELECT lsn()));
END $$;
CREATE FUNCTION at_most(int8, int8) RETURNS bool IMMUTABLE STRICT COST 1e-45 LANGUAGE internal AS 'int8le';
CREATE FUNCTION is_among(int8, int8multirange) RETURNS bool IMMUTABLE STRICT COST 1e-45 LANGUAGE internal AS 'elem_contained_by_multirange';

DO $$
DECLARE
  t text;
  bounds text := '(CASE WHEN at_most(f, (SELECT lsn())) THEN 1 END) IS NOT NULL AND (CASE WHEN NOT at_most(t, (SELECT lsn())) THEN 1 END) IS NOT NULL';
  hiding text := '(CASE WHEN at_most(f, -4611686018427387904) AND is_among(f, (SELECT hidden())) THEN NULL'
    ' WHEN NOT at_most(t, 9223372036854775806) OR at_most(t, 4611686018427387903) OR is_among(t, (SELECT hidden())) THEN 1 END) IS NOT NULL';
BEGIN
  FOREACH t IN ARRAY '{plain, tagged}'::text[] LOOP
    EXECUTE format(
      'CREATE UNLOGGED TABLE %1$s AS SELECT %2$s::int8 AS f, 9223372036854775807 AS t, k, k::int8 AS v FROM generate_series(1, 500000) k;'
      ' CREATE UNIQUE INDEX ON %1$s (k); CREATE VIEW %1$s_before AS SELECT k, v FROM %1$s WHERE %3$s;'
      ' CREATE VIEW %1$s_after AS SELECT k, v FROM %1$s WHERE %3$s AND %4$s',
      t, CASE t WHEN 'plain' THEN '1' ELSE '(-4611686018427387904)' END, bounds, hiding);
  END LOOP;
END $$;
VACUUM ANALYZE;

CREATE FUNCTION micros(statement text, times int) RETURNS float8 LANGUAGE plpgsql AS $$
DECLARE
  began timestamptz := clock_timestamp();
BEGIN
  EXECUTE format('DO $do$ BEGIN FOR i IN 1..%s LOOP %s; END LOOP; END $do$', times, statement);
  RETURN extract(epoch FROM clock_timestamp() - began) * 1e6 / times;
END $$;
CREATE VIEW costs AS
SELECT view, min(micros(format('PERFORM sum(v) FROM %s', view), 1))::int AS sum,
  min(micros(format('PERFORM v FROM %s WHERE k = i', view), 1000))::int AS prepared,
  min(micros(format('EXECUTE ''SELECT v FROM %s WHERE k = 7''', view), 300))::int AS planned
FROM generate_series(1, 9), unnest('{plain_before, plain_after, tagged_after}'::text[]) view GROUP BY view ORDER BY view;
TABLE costs;
INSERT INTO tags SELECT (1::int8 << 62) + n * 2097152, (1::int8 << 62) + n * 2097152 + 1048575, 9223372036854775807 FROM generate_series(1, 12) n;
TABLE costs;
