-- For the object "id" of a system "catalog": the schema, relation, type or routine among whose definitions it is printed,
-- or NULL.
CASE catalog
  WHEN 'pg_class'::regclass THEN coalesce(
    (SELECT indrelid FROM pg_index WHERE indexrelid = id LIMIT 1),
    (SELECT CASE relkind WHEN 'c' THEN reltype ELSE oid END FROM pg_class WHERE oid = id AND relkind <> 't' LIMIT 1))
  WHEN 'pg_type'::regclass THEN coalesce((SELECT rngtypid FROM pg_range WHERE rngmultitypid = id LIMIT 1), id)
  WHEN 'pg_proc'::regclass THEN id
  WHEN 'pg_namespace'::regclass THEN id
  WHEN 'pg_constraint'::regclass THEN (SELECT greatest(conrelid, contypid) FROM pg_constraint WHERE oid = id LIMIT 1)
  WHEN 'pg_attrdef'::regclass THEN (SELECT adrelid FROM pg_attrdef WHERE oid = id LIMIT 1)
  WHEN 'pg_trigger'::regclass THEN (SELECT tgrelid FROM pg_trigger WHERE oid = id LIMIT 1)
  WHEN 'pg_policy'::regclass THEN (SELECT polrelid FROM pg_policy WHERE oid = id LIMIT 1)
  WHEN 'pg_rewrite'::regclass THEN (SELECT ev_class FROM pg_rewrite WHERE oid = id LIMIT 1)
  WHEN 'pg_statistic_ext'::regclass THEN (SELECT stxrelid FROM pg_statistic_ext WHERE oid = id LIMIT 1) END
