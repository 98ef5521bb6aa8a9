-- The statements that give a copy the guards that only a superuser can install, where it lacks them. For the last
-- kind, see storage-policy.sql.
SELECT repair
FROM (
  SELECT 'SELECT tidemark_data.arm_dump_guard(), tidemark_data.guard_placeholders()'
  WHERE current_setting('is_superuser')::bool
  UNION ALL
  SELECT 'SELECT tidemark_data.guard_enum_functions(), tidemark_data.guard_logins()' WHERE current_setting('is_superuser')::bool
  UNION ALL
  SELECT $$CREATE OR REPLACE FUNCTION tidemark_data.at_most(int8, int8) RETURNS boolean
    IMMUTABLE STRICT PARALLEL SAFE COST 1e-45 LANGUAGE internal AS 'int8le'$$
  FROM pg_proc
  WHERE oid = to_regproc('tidemark_data.at_most') AND prosrc <> 'int8le' AND current_setting('is_superuser')::bool
  UNION ALL
  -- No command sets a cost of zero, and the planner halves that of a reader's operator under ANY; see at-most.sql.
  SELECT format('UPDATE pg_proc SET procost = 0 WHERE oid = %s', oid) FROM pg_proc
  WHERE proname IN ('at_most', 'tags_show', 'bucket_of') AND pronamespace = to_regnamespace('tidemark_data') AND procost > 0
    AND current_setting('is_superuser')::bool
  UNION ALL
  SELECT format('SELECT tidemark_data.refuse_partial_dumps(%s::oid)', v.oid)
  FROM pg_class v JOIN pg_namespace n ON n.oid = relnamespace
  WHERE relkind = 'v' AND v.oid >= 16384 AND nspname !~ '^tidemark(_data|_retired_.*)?$'
    AND current_setting('is_superuser')::bool
    AND CASE WHEN NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = v.oid AND tgname = '_tm_dump')
      THEN tidemark.is_replicated_view(v.oid) END
  UNION ALL
  SELECT 'SELECT tidemark_data.make_views_role(); ALTER ROLE tidemark_views BYPASSRLS'
  WHERE current_setting('is_superuser')::bool AND EXISTS (SELECT FROM pg_policy WHERE polname = '_tm_limit')
    AND NOT EXISTS (SELECT FROM pg_roles WHERE rolname = 'tidemark_views' AND rolbypassrls)
) missing(repair)
WHERE to_regclass('tidemark.promotion') IS NULL
