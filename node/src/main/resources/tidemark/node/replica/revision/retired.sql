-- Statements that destroy what was retired at or below an LSN, each with the table and the column that it drops, if any.
SELECT id, name, statement FROM (
  SELECT 1, substring(relname FROM '_(\d+)$')::int8, attname::text, substring(attname FROM '^_tm_dropped_(\d+)_')::int8,
         format('ALTER TABLE %s DROP %I CASCADE', c.oid::regclass, attname)
  FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
  WHERE relnamespace = 'tidemark_data'::regnamespace AND relname ~ '^versions_' AND relkind = 'r' AND attname ~ '^_tm_dropped_'
  UNION ALL
  SELECT 2, 0, '', substring(obj_description(oid, 'pg_class') FROM '^retired at (\d+)$')::int8, format('DROP VIEW IF EXISTS %s', oid::regclass)
  FROM pg_class WHERE relnamespace = 'tidemark_data'::regnamespace AND relkind = 'v'
  UNION ALL
  SELECT 3, 0, '', substring(nspname FROM '^tidemark_retired_(\d+)_')::int8, format('DROP SCHEMA %I CASCADE', nspname)
  FROM pg_namespace n WHERE nspname ~ '^tidemark_retired_\d'
    -- Types and collations stay while a former view has a column of one: users' own views would go with it.
    -- They also stay while a user's own table needs them.
    AND (EXISTS (SELECT FROM pg_depend JOIN pg_class ON oid = objid AND relkind <> 'c'
                 WHERE (classid, refclassid, refobjid) = ('pg_class'::regclass, 'pg_namespace'::regclass, n.oid))
         OR NOT EXISTS (
           SELECT FROM pg_depend member JOIN pg_depend used USING (classid, objid)
           WHERE (classid, member.refclassid) = ('pg_class'::regclass, 'pg_namespace'::regclass)
             AND member.refobjid = 'tidemark_retired_views'::regnamespace AND used.objsubid > 0
             AND (pg_identify_object(used.refclassid, used.refobjid, 0)).schema ~ '^tidemark_retired_\d')
           AND NOT {needed_by_user})
) retired(turn, id, name, since, statement)
WHERE since <= ? ORDER BY turn, id LIMIT ?
