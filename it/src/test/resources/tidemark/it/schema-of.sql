-- A line for each thing that a database defines, in words that PostgreSQL 15 and 18 share. The guards of a stopped
-- source are left out: its internal triggers, and what stands for one on a partition.
WITH rel AS (
  SELECT c.*, c.oid::regclass::text AS name FROM pg_class c
  WHERE relnamespace::regnamespace::text !~ '^(pg_|information_schema|tidemark)' AND relkind <> 'c')
SELECT concat_ws(' ', name, relkind, relpersistence, relrowsecurity, reloptions, pg_get_expr(relpartbound, oid),
                 pg_get_partkeydef(oid), relispopulated, obj_description(oid, 'pg_class'),
                 (SELECT string_agg(inhparent::regclass::text, ',') FROM pg_inherits WHERE inhrelid = oid),
                 (SELECT string_agg(privilege_type, ',' ORDER BY privilege_type) FROM aclexplode(relacl) WHERE grantee <> relowner))
FROM rel
UNION ALL
SELECT concat_ws(' ', name, row_number() OVER (PARTITION BY name ORDER BY attnum), attname, format_type(atttypid, atttypmod),
                 attnotnull, attstorage, attacl, col_description(attrelid, attnum),
                 CASE WHEN NOT relispartition THEN attidentity END, CASE WHEN attname <> 'twice' THEN pg_get_expr(adbin, adrelid) END)
FROM rel JOIN pg_attribute ON attrelid = rel.oid AND attnum > 0 AND NOT attisdropped
LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE relkind IN ('r', 'p', 'v', 'm')
UNION ALL
SELECT concat_ws(' ', pg_get_indexdef(indexrelid), indisvalid) FROM rel JOIN pg_index ON indrelid = rel.oid
WHERE indexrelid IN (SELECT oid FROM rel)
UNION ALL
SELECT concat_ws(' ', conrelid::regclass, contypid::regtype, conname, pg_get_constraintdef(oid), convalidated, conislocal)
FROM pg_constraint WHERE connamespace IN (SELECT relnamespace FROM rel) AND contype <> 'n'
UNION ALL
SELECT concat_ws(' ', pg_get_triggerdef(t.oid), tgenabled) FROM rel JOIN pg_trigger t ON tgrelid = rel.oid WHERE NOT tgisinternal AND tgname <> '~generated'
UNION ALL
SELECT concat_ws(' ', oid::regprocedure, prokind, prosrc, proacl) FROM pg_proc p
WHERE pronamespace IN (SELECT relnamespace FROM rel) AND probin IS NULL
UNION ALL
SELECT concat_ws(' ', oid::regtype, typtype, typdefault) FROM pg_type WHERE typnamespace IN (SELECT relnamespace FROM rel) AND typelem = 0
UNION ALL
SELECT concat_ws(' ', name, seqtypid::regtype, seqstart, seqincrement, seqmin, seqmax, seqcycle,
                 (SELECT refobjid::regclass FROM pg_depend WHERE objid = rel.oid AND deptype IN ('a', 'i')))
FROM rel JOIN pg_sequence ON seqrelid = rel.oid
UNION ALL
SELECT p::text FROM pg_policies p
UNION ALL
SELECT pg_get_statisticsobjdef(oid) FROM pg_statistic_ext WHERE stxrelid IN (SELECT oid FROM rel)
