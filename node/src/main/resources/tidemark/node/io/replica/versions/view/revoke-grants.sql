-- Statements that take back all that has been granted on a view, or if the last parameter is false, on some of its
-- columns. Its schema may have another name for the moment. Only the grantor's loss of its option on that very column
-- takes back what a reader has passed on, so it gets that option first. Writing every column's row waits for a reader
-- who has yet to commit such a grant.
SELECT DISTINCT format(
  'SELECT tidemark_data.on_view(%s, %L, %L)', c.oid, view,
  format(
    CASE WHEN grantor = relowner THEN '' ELSE 'GRANT ALL%1$s ON %2$s TO %3$s WITH GRANT OPTION; ' END
      || CASE WHEN attname IS NULL AND list::text ~ '[*]' AND every_column IS NOT NULL THEN 'GRANT ALL (%4$s) ON %2$s TO %3$s; ' ELSE '' END
      || 'REVOKE ALL%1$s ON %2$s FROM %3$s CASCADE',
    ' (' || quote_ident(attname) || ')', view,
    CASE WHEN grantor <> relowner THEN grantor::regrole::text WHEN grantee = 0 THEN 'PUBLIC' ELSE grantee::regrole::text END,
    every_column))
FROM (SELECT ?::name, ?::name, ?::text[], ?::bool) given(schema, name, columns, whole)
  JOIN pg_class c ON relname = given.name JOIN pg_namespace n ON n.oid = relnamespace,
  format('%I.%I', nspname, relname) view,
  LATERAL (
    SELECT string_agg(quote_ident(attname), ', ' ORDER BY attnum) FROM pg_attribute
    WHERE attrelid = c.oid AND attnum > 0) names(every_column),
  LATERAL (
    SELECT NULL::name, relacl WHERE whole
    UNION ALL
    SELECT attname, attacl FROM pg_attribute
    WHERE attrelid = c.oid AND (whole OR attname = ANY (columns))) lists(attname, list),
  aclexplode(list)
WHERE (nspname = given.schema OR (n.oid, given.schema) IN (SELECT schema::oid, name FROM tidemark_data.view_schema))
  AND grantee <> relowner AND tidemark.is_replicated_view(c.oid)
ORDER BY 1
