-- What the workload may name in its next statement, as a SchemaSnapshot. It locks no table of the workload.
-- An old snapshot can see two versions of a catalog row that its own transaction has changed; hence LIMIT 1.
WITH own_schema AS (
  SELECT oid, quote_ident(nspname) AS name FROM pg_namespace WHERE nspname !~ '^(pg_|tidemark|information_schema|audit)'
), own_type AS (
  SELECT t.*, s.name || '.' || quote_ident(typname) AS name
  FROM pg_type t JOIN own_schema s ON s.oid = typnamespace
  WHERE typtype IN ('e', 'd', 'r', 'c')
),
type_name AS (SELECT oid, name FROM own_type UNION ALL SELECT typarray, name || '[]' FROM own_type), own_relation AS (
  SELECT c.*, s.name AS schema, s.name || '.' || quote_ident(relname) AS name,
    (SELECT coalesce(
       json_agg(
         json_build_object(
           'name', quote_ident(attname),
           'type', coalesce(
             (SELECT name FROM type_name WHERE oid = atttypid LIMIT 1),
             translate(format_type(atttypid, atttypmod), '"', '')),
           'computed', attgenerated <> '' OR attidentity = 'a',
           'not_null', attnotnull,
           'inherited', attinhcount > 0,
           'partition_key', attnum IN (SELECT unnest(partattrs) FROM pg_partitioned_table WHERE partrelid = c.oid))
         ORDER BY attnum),
       '[]')
     FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped) AS columns
  FROM pg_class c JOIN own_schema s ON s.oid = relnamespace
  WHERE relkind IN ('r', 'p', 'c')
)
SELECT json_build_object(
  'version', current_setting('server_version_num')::int / 10000,
  'schemas', ARRAY(SELECT name FROM own_schema ORDER BY name),
  'collations', ARRAY(
    SELECT s.name || '.' || quote_ident(collname)
    FROM pg_collation JOIN own_schema s ON s.oid = collnamespace ORDER BY 1),
  'tables', ARRAY(
    SELECT json_build_object(
      'name', name, 'schema', schema, 'columns', columns,
      'strategy', coalesce((SELECT partstrat::text FROM pg_partitioned_table WHERE partrelid = r.oid LIMIT 1), ''),
      'partition', relispartition, 'typed', reloftype <> 0, 'unlogged', relpersistence = 'u',
      'detaching', EXISTS (SELECT FROM pg_inherits WHERE inhrelid = r.oid AND inhdetachpending),
      'parents', ARRAY(
        SELECT p.name FROM pg_inherits JOIN own_relation p ON p.oid = inhparent WHERE inhrelid = r.oid ORDER BY 1),
      'constraints', ARRAY(
        SELECT quote_ident(conname) FROM pg_constraint
        WHERE conrelid = r.oid AND coninhcount = 0 AND contype <> 'n' ORDER BY 1),
      'indexes', ARRAY(
        SELECT json_build_object('name', quote_ident(i.relname), 'unique', indisunique, 'primary', indisprimary)
        FROM pg_index JOIN pg_class i ON i.oid = indexrelid WHERE indrelid = r.oid ORDER BY i.relname))
    FROM own_relation r WHERE relkind <> 'c' ORDER BY name),
  'types', ARRAY(
    SELECT json_build_object(
      'name', name, 'kind', typtype,
      'labels', ARRAY(SELECT quote_literal(enumlabel) FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder),
      'base', coalesce(
        (SELECT name FROM type_name WHERE oid = t.typbasetype LIMIT 1), format_type(typbasetype, typtypmod)),
      'attributes', coalesce((SELECT columns FROM own_relation WHERE oid = t.typrelid LIMIT 1), '[]'))
    FROM own_type t WHERE typrelid NOT IN (SELECT oid FROM pg_class WHERE relkind <> 'c') ORDER BY name))
