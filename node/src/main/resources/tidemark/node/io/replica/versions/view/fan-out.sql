-- The statement that fan_out() runs, for EXPLAIN. A head has a view in tidemark_portions for each table and each shard
-- that holds it. postgres_fdw sees such a view as one foreign table, so it pushes whole aggregates down, and runs the
-- branches of a union concurrently. A query that names "shard" twice gets it materialized, so that no join is sent to a
-- shard (see no-remote-join.sql).
CREATE FUNCTION tidemark.fanned_out(whole regclass, query text) RETURNS text LANGUAGE plpgsql STABLE STRICT
  SET search_path = pg_catalog, pg_temp SET enable_async_append = off AS $$
DECLARE
  name text := whole;
  columns text;
  branch text := E'(WITH shard AS (SELECT %s FROM %s) SELECT * FROM (\n%s\n) answer)';
BEGIN
  IF name = whole::oid::text THEN
    RAISE 'the table has just been changed' USING ERRCODE = '40001', HINT = 'Try again, in a new transaction.';
  END IF;
  -- Locks the view, and makes it refuse a reader without the privilege, or a snapshot that is older than its current
  -- set of partitions; see members_planning().
  EXECUTE format('SELECT FROM %s WHERE false', name);
  SELECT string_agg(quote_ident(attname), ', ' ORDER BY attnum) INTO columns
  FROM pg_attribute WHERE attrelid = whole AND attnum > 0 AND NOT attisdropped;
  RETURN coalesce(
    (SELECT string_agg(format(branch, columns, portion.oid::regclass, query), ' UNION ALL ' ORDER BY portion.relname)
     FROM (
       SELECT DISTINCT refobjid AS versions
       FROM pg_rewrite r JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = r.oid
       WHERE ev_class = whole AND refclassid = 'pg_class'::regclass) members
     LEFT JOIN pg_inherits ON inhparent = versions
     JOIN pg_class remote ON remote.oid = coalesce(inhrelid, versions) AND remote.relkind = 'f'
       AND remote.relnamespace = to_regnamespace('tidemark_data')
     JOIN pg_class portion ON portion.relname = remote.relname
       AND portion.relnamespace = to_regnamespace('tidemark_portions')
     -- postgres_fdw prints the constants of an aggregate in the reader's styles, and a shard reads them in its own.
     WHERE current_setting('DateStyle') ^@ 'ISO' AND current_setting('IntervalStyle') <> 'sql_standard'
       AND current_setting('extra_float_digits')::int > 0
       -- A portion computes a virtual column as its own table does, and not as the parent.
       AND NOT EXISTS (
         SELECT FROM pg_rewrite r JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = r.oid
         JOIN pg_proc p ON refclassid = 'pg_proc'::regclass AND p.oid = refobjid
         WHERE ev_class = whole AND proname = 'refuse_virtual_column')),
    -- Other styles, not a head, or a promoted one. The catalogs may be older in our snapshot than the view is, so only its name is used.
    format(branch, '*', name, query));
END $$;

-- Runs the query once for each shard of a table, whose rows there it reads as "shard", and returns all their rows. It
-- has the caller's rights and the calling statement's snapshot, so the text can do nothing that the caller cannot. Work
-- on the head is given a high cost: a planner that expects many groups would otherwise fetch the rows and add them up
-- here. The shards work at once, unless the query reads another table too (see scan_in_turn()).
CREATE FUNCTION tidemark.fan_out(whole regclass, query text) RETURNS SETOF record
  LANGUAGE plpgsql STABLE STRICT ROWS 100 SET cpu_operator_cost = {operator_cost} SET jit = off
  SET enable_async_append = on AS $$
BEGIN
  RETURN QUERY EXECUTE tidemark.fanned_out(whole, query);
END $$;

GRANT EXECUTE ON FUNCTION tidemark.fan_out, tidemark.fanned_out TO PUBLIC;
