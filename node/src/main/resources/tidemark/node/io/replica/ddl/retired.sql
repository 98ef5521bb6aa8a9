-- Statements that drop the given tables, and what else schema changes retired at or below an LSN. Whatever a
-- user's own object depends on stays, until a later pass finds it unused. So do the objects with the given OIDs, with
-- their columns and types.
SELECT format('SELECT tidemark.safe_drop(%L, %L, %L)', kind, target, nullif(name, ''))
FROM (
  SELECT *
  FROM (
    SELECT 1, substring(relname FROM '_(\d+)$')::int8, attname::text,
      substring(attname FROM '^_tm_dropped_(\d+)_')::int8, 'TABLE', c.oid::regclass::text
    FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
    WHERE relnamespace = 'tidemark_data'::regnamespace AND relname ~ '^versions_' AND relkind = 'r'
      AND attname ~ '^_tm_dropped_'
    UNION ALL
    SELECT 2, 0, '', substring(obj_description(oid, 'pg_class') FROM '^retired at (\d+)')::int8, 'VIEW',
      oid::regclass::text
    FROM pg_class WHERE relnamespace = 'tidemark_data'::regnamespace AND relkind = 'v'
    UNION ALL
    SELECT 3, 0, '', 0, 'TABLE', unnest(?::text[])
    UNION ALL
    SELECT 4, 0, '', substring(nspname FROM '^tidemark_retired_(\d+)_')::numeric, 'SCHEMA', quote_ident(nspname)
    FROM pg_namespace
    WHERE nspname ~ '^tidemark_retired_\d'
      AND pg_has_role(nspowner, (SELECT nspowner FROM pg_namespace WHERE nspname = 'tidemark'), 'USAGE')
  ) retired(turn, id, name, since, kind, target)
  WHERE since <= ? ORDER BY turn, id OFFSET 0) due
WHERE tidemark.users_dependent(kind, target, nullif(name, '')) IS NULL
  AND NOT EXISTS (
    SELECT FROM tidemark.cascades_to(kind, target, nullif(name, '')) WHERE object = ANY (?::int8[]::oid[]))
LIMIT ?
