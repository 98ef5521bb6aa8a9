-- For a row c of pg_class: its RelationState.Kind.
CASE
  WHEN {eligible} IS NOT TRUE THEN CASE
    WHEN c.relkind IN ('r', 'p', 'f') AND c.relpersistence <> 't'
        AND (
          SELECT true FROM pg_inherits
          WHERE inhrelid = c.oid
            AND (
              SELECT {eligible} AND c.relkind <> 'f' AND c.relpersistence = 'p' FROM pg_class c
              WHERE c.oid = inhparent LIMIT 1)
          LIMIT 1)
        AND ({is_selected} OR {shortened_parent} IS NOT NULL)
      THEN 'UNREPLICABLE_CHILD'
    ELSE 'NOT_REPLICATED' END
  WHEN c.relkind = 'p' THEN 'PARTITIONED'
  WHEN c.relkind = 'r' AND c.relpersistence = 'p' THEN 'TABLE'
  WHEN {thorough}
      AND (
        SELECT true FROM pg_inherits
        WHERE inhrelid = c.oid
          AND (SELECT relkind = 'p' OR relkind = 'r' AND relpersistence = 'p' FROM pg_class WHERE oid = inhparent)
        LIMIT 1)
    THEN 'UNREPLICABLE_CHILD'
  ELSE 'NOT_REPLICATED' END
