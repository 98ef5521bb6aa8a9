-- What keeps a promoted head's tables, which are partitioned over the shards, from answering unlike the source's.
-- ForeignTables attaches these. They run as their owner, since a role may lack the right to read the catalogs.

ALTER FUNCTION tidemark_data.refuse_only SET SCHEMA tidemark;

CREATE FUNCTION tidemark.guard_table(statistics name, path text) RETURNS boolean
  LANGUAGE plpgsql STABLE SECURITY DEFINER SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  -- postgres_fdw prints the constants of an aggregate in the reader's styles, and a shard reads them in its own.
  IF current_setting('enable_partitionwise_aggregate')::boolean AND NOT (
      current_setting('DateStyle') ^@ 'ISO' AND current_setting('IntervalStyle') <> 'sql_standard'
      AND current_setting('extra_float_digits')::int > 0) THEN
    PERFORM set_config('enable_partitionwise_aggregate', 'off', true);
  END IF;
  PERFORM tidemark.refuse_only(nspname, relname, path)
  FROM pg_statistic_ext JOIN pg_class c ON c.oid = stxrelid JOIN pg_namespace n ON n.oid = relnamespace
  WHERE stxname = statistics AND stxnamespace = 'tidemark'::regnamespace;
  RETURN true;
END $$;

-- Not truly IMMUTABLE. It is the expression of each table's extended statistics, which the planner folds whenever it opens
-- the table, with ONLY too. It runs with the reader's search path.
CREATE FUNCTION tidemark.not_only(statistics name) RETURNS boolean LANGUAGE sql IMMUTABLE
  RETURN tidemark.guard_table(statistics, replace(current_setting('search_path'), '$user', current_user));

-- A change through a parent fires the parent's row triggers on a descendant's row, and none of the descendant's. So it is
-- refused if there are any. Each argument is a foreign table of a descendant.
CREATE FUNCTION tidemark.guard_descendants() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  operation int := CASE tg_op WHEN 'DELETE' THEN 8 WHEN 'UPDATE' THEN 16 WHEN 'TRUNCATE' THEN 32 END; -- Bits of tgtype.
  differing record;
  indexed text;
  harmless bool;
BEGIN
  FOR differing IN
    SELECT child, tgname, tgrelid = child AND tgname ^@ '_tm_across_shards_' AND tgtype & 1 = 1 AS keeps_index
    FROM unnest(tg_argv) remote, pg_partition_root(to_regclass(remote)) child
    JOIN pg_trigger ON tgrelid IN (child, tg_relid)
    WHERE tgenabled <> 'D' AND tgtype & operation <> 0 AND CASE
      WHEN tgrelid = tg_relid THEN tgtype & 1 = 1 AND tgname <> tg_name AND NOT tgname ^@ '_tm_'
      ELSE tgtype & 1 = 1 OR tgname ^@ '_tm_across_shards_' OR tg_op = 'TRUNCATE' AND tgname NOT IN (tg_name, '_tm_closed') END
  LOOP
    -- An index across the shards stays right if its columns do not change.
    IF differing.keeps_index AND tg_op = 'UPDATE' THEN
      SELECT bool_and(own.attgenerated = ''),
        string_agg(format('r.%I', attname), ', ') FILTER (WHERE inherited.attnum IS NOT NULL)
      INTO harmless, indexed
      FROM pg_attribute kept JOIN pg_attribute own USING (attname)
      LEFT JOIN (SELECT attname, attnum FROM pg_attribute WHERE attrelid = tg_relid) inherited USING (attname)
      WHERE kept.attrelid = to_regclass('tidemark.' || substr(differing.tgname, 5)) AND own.attrelid = differing.child
        AND kept.attnum > 0;
      IF harmless THEN
        EXECUTE format('SELECT record_image_eq((SELECT ROW(%1$s) FROM (SELECT ($1).*) r), (SELECT ROW(%1$s) FROM (SELECT ($2).*) r))', indexed)
        INTO harmless USING old, new;
      END IF;
      CONTINUE WHEN harmless;
    END IF;
    RAISE 'a promoted head cannot % the rows of % through its parent', lower(tg_op), differing.child USING ERRCODE = '0A000',
      DETAIL = format('No table inherits here, so trigger %I would not fire as it did on the source.', differing.tgname),
      HINT = format('Change those rows under the name %s.', differing.child);
  END LOOP;
  RETURN CASE tg_op WHEN 'DELETE' THEN old ELSE new END;
END $$;

-- Default privileges may have granted them to anyone.
SELECT tidemark.run(
  format('REVOKE ALL ON FUNCTION %s FROM %s', routine, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END))
FROM unnest('{tidemark.guard_table, tidemark.guard_descendants}'::regproc[]) routine JOIN pg_proc ON oid = routine,
  aclexplode(coalesce(proacl, acldefault('f', proowner)))
WHERE grantee <> proowner;
GRANT EXECUTE ON FUNCTION tidemark.guard_table, tidemark.not_only TO PUBLIC
