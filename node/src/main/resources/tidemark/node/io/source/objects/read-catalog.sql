-- The JSON of a SchemaChange.Ddl, from Tidemark's own connection. The parameters are the origin, the relations, the
-- types to compare beyond those of the relations' columns, and the tables that RowsElsewhere has found.
WITH given AS (SELECT ?::text AS origin, ?::int4[]::oid[] AS relations, ?::int4[]::oid[] AS types, ?::int4[] AS elsewhere),
relation_states AS MATERIALIZED ({describe})
SELECT json_build_object(
  'origin', origin, 'command', 'a comparison of the catalogs', 'snapshot', {snapshot},
  'relations', (SELECT coalesce(json_agg(state), '[]') FROM relation_states),
  'types', (SELECT coalesce(json_agg(described_type), '[]') FROM ({types}) each_type(described_type)),
  'altered_types', types::int4[], 'accepted', {accepted},
  'schemas', (SELECT json_object_agg(oid::int4, nspname) FROM pg_namespace WHERE NOT nspname ^@ 'pg_'))
FROM given
