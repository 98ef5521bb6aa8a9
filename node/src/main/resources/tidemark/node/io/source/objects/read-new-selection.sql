-- The JSON of a SchemaChange.Ddl with the outlines of the relations that join the selection or leave it.
WITH outlines AS ({outlines})
SELECT json_build_object(
  'origin', 'SELECTION', 'command', 'a new selection of tables', 'snapshot', {snapshot},
  'relations', (SELECT json_agg(state) FROM outlines),
  'schemas', (
    SELECT json_object_agg(oid::int4, nspname) FROM pg_namespace
    WHERE oid::int4 IN (SELECT (state ->> 'schema_id')::int4 FROM outlines WHERE kind <> 'NOT_REPLICATED')))
