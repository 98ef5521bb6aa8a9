-- For each table and materialized view that would still answer a query, the statement that stops that. Once the new
-- primary takes writes, their rows are out of date. The planner evaluates the expressions of a table's statistics for
-- every query of it, whatever the plan and the role, and a statistics object changes nothing that the way back needs.
SELECT format(
  'CREATE STATISTICS tidemark_switchover._tm_sealed_%s ON (tidemark_switchover.refuse_read()) FROM %s', oid, oid::regclass)
FROM pg_class c
WHERE relkind IN ('r', 'p', 'm') AND NOT relnamespace = ANY ({ours})
  AND NOT EXISTS (SELECT FROM pg_statistic_ext WHERE stxrelid = c.oid AND stxname = '_tm_sealed_' || c.oid)
