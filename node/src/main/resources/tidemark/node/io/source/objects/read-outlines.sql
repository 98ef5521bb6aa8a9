-- The JSON of a SchemaChange.Ddl with the outlines of some relations, from Tidemark's own connection.
SELECT json_build_object(
  'origin', 'COMPARISON', 'command', 'a comparison of the catalogs', 'snapshot', {snapshot},
  'relations', (SELECT json_agg(state) FROM ({outlines}) outlines WHERE kind <> 'NOT_REPLICATED'),
  'schemas', (SELECT json_object_agg(oid::int4, nspname) FROM pg_namespace))
