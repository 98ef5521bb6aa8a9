-- Statements that remove the tables of an earlier attempt at the initial sync, whatever schema changes they went
-- through. The storage that has to be kept (see FormerState) only loses its views, and is moved out of the way. So are
-- the schemas that it retired, whose names the same schema changes would give again. No other role can foresee
-- the new names, and take them first.
SELECT format(
    'SELECT tidemark_data.discard(''TYPE'', ''tidemark_data.write_%1$s''), '
    'tidemark_data.discard(''FUNCTION'', ''tidemark_data.apply_%1$s''), '
    'tidemark_data.discard(''FUNCTION'', ''tidemark_data.bulk_%1$s''); ',
    substr(relname, length('versions_') + 1))
  || CASE WHEN c.oid NOT IN (
      SELECT object FROM tidemark_data.former_object UNION ALL SELECT storage FROM tidemark_data.last_whole)
    THEN format('SELECT tidemark.safe_drop(''TABLE'', ''tidemark_data.%s'')', relname)
    ELSE concat(
      (SELECT string_agg(DISTINCT format('SELECT tidemark_data.discard(''VIEW'', %L); ', v.oid::regclass), '')
       FROM pg_depend JOIN pg_rewrite r ON classid = 'pg_rewrite'::regclass AND r.oid = objid
       JOIN pg_class v ON v.oid = ev_class AND v.relnamespace = c.relnamespace
       WHERE refclassid = 'pg_class'::regclass AND refobjid = c.oid),
      format('CREATE SCHEMA IF NOT EXISTS %1$s; SELECT tidemark.make_schema_private(%1$L)', aside),
      (SELECT string_agg(format('; ALTER TABLE %s SET SCHEMA %s', part::regclass, aside), '')
       FROM (SELECT c.oid UNION ALL SELECT inhrelid FROM pg_inherits WHERE inhparent = c.oid) parts(part)))
    END
FROM pg_class c, format('tidemark_retired_0_%s_%s', c.oid, (random() * 1e15)::int8) aside
WHERE relnamespace = 'tidemark_data'::regnamespace AND relkind = 'r' AND relname ~ '^versions_'
  AND substring(relname FROM '_(\d+)$')::oid::int4 <> ALL (ARRAY{kept}::int4[])
UNION ALL
SELECT format('ALTER SCHEMA %I RENAME TO tidemark_retired_0_%s_%s', nspname, oid, (random() * 1e15)::int8)
FROM pg_namespace JOIN tidemark_data.former_object ON kind = 'SCHEMA' AND object = oid
WHERE nspname !~ '^tidemark_retired_0_'
