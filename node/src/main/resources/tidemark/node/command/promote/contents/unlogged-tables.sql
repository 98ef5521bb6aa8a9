-- The unlogged tables that may have rows, with why each cannot be copied, if so. The parameters are "include" and
-- "exclude". The rows are inserted with Tidemark's rights, so no user's code may depend on them: that of a domain, a
-- generated column or a partition key.
SELECT c.oid::int4, c.oid::regclass::text, names, types,
  CASE
    WHEN NOT (name LIKE ANY (?::text[]) AND NOT name LIKE ANY (?::text[])) THEN 'the table is excluded'
    WHEN NOT (has_table_privilege(c.oid, 'SELECT') AND has_schema_privilege(relnamespace, 'USAGE'))
      OR row_security_active(c.oid) THEN 'Tidemark''s role may not read them all'
    WHEN c.oid IN (SELECT inhrelid FROM pg_inherits) THEN 'the table is a partition, or inherits'
    WHEN names IS NULL THEN 'the table has no column'
    WHEN NOT plain THEN 'a column is generated, or its type is neither an enum nor one that is copied exactly'
    ELSE '' END
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace,
  concat(nspname, '.', relname) name,
  LATERAL (
    SELECT array_agg(attname::text ORDER BY attnum), array_agg(format_type(atttypid, atttypmod) ORDER BY attnum),
      bool_and(
        attgenerated = ''
        AND (base.typtype = 'e'
          OR base.oid < 10000 AND base.typtype IN ('b', 'r', 'm')
            AND base.typname !~ '^(reg|pg_(?!lsn)|xml$|tsquery$|aclitem$)'))
    FROM pg_attribute JOIN pg_type y ON y.oid = atttypid
    JOIN pg_type base ON base.oid = CASE WHEN y.typtype = 'b' AND y.typlen = -1 AND y.typelem <> 0 THEN y.typelem ELSE y.oid END
    WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped) columns(names, types, plain)
WHERE CASE WHEN relkind = 'r' AND relpersistence = 'u' THEN pg_relation_size(c.oid) > 0 END
  AND nspname !~ '^tidemark(_[0-9a-f]+_[0-9]+(_notes)?|_data)?$'
  AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid) = (c.tableoid, c.oid) AND deptype = 'e')
ORDER BY 2
