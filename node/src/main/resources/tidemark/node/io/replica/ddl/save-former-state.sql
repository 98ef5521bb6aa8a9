-- Records the state that a copy holds, in place of any earlier one.
DELETE FROM tidemark_data.former; DELETE FROM tidemark_data.former_row; DELETE FROM tidemark_data.former_object;

-- A shard's own consistent LSN may be above its site's.
INSERT INTO tidemark_data.former
SELECT setup, CASE WHEN place ~ '^shard ' THEN collected ELSE greatest(collected, lsn) END,
  greatest(lsn, durable_lsn, (SELECT min(resolved_lsn) FROM tidemark_data.channel)), collected, examined
FROM tidemark_data.setup, tidemark_data.shard, tidemark.consistent;

INSERT INTO tidemark_data.former_object
SELECT 'TABLE', c.oid, format('%I.%I', nspname, relname) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE relkind = 'r' AND relname ~ '^versions_' AND nspname = 'tidemark_data'
UNION ALL
SELECT 'SCHEMA', oid, nspname FROM pg_namespace
WHERE nspname ~ '^tidemark_retired_\d'
  AND pg_has_role(nspowner, (SELECT nspowner FROM pg_namespace WHERE nspname = 'tidemark'), 'USAGE')
