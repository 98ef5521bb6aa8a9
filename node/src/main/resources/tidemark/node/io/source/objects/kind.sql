-- For a row c of pg_class: its RelationState.Kind.
CASE
  WHEN {eligible} IS NOT TRUE THEN 'NOT_REPLICATED'
  WHEN c.relkind = 'p' THEN 'PARTITIONED'
  WHEN c.relkind = 'r' AND c.relpersistence = 'p' THEN 'TABLE'
  WHEN {thorough}
      AND (
        SELECT true FROM pg_inherits
        WHERE inhrelid = c.oid
          AND (SELECT relkind = 'p' OR relkind = 'r' AND relpersistence = 'p' FROM pg_class WHERE oid = inhparent)
        LIMIT 1)
    THEN 'UNLOGGED_CHILD'
  ELSE 'NOT_REPLICATED' END
