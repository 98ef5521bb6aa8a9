-- One statement, whose snapshot has each old schema's grants as they were: one's new name may be another's old one.
-- Only the replica's own are passed on. The source's come with the LSN, and nothing would take these back from a name that
-- the schema has given up by then. Nor are those that "public" has in a new database anyone's choice.
SELECT tidemark_data.pass_on_usage(
  (SELECT array_agg(item) FROM unnest(coalesce(nspacl, acldefault('n', nspowner))) item
   WHERE (SELECT grantee FROM aclexplode(ARRAY[item]) LIMIT 1) NOT IN (
     SELECT grantee FROM tidemark_data.followed, tidemark_data.grantees(granted) WHERE kind = 'SCHEMA' AND made_name = quote_ident(nspname)
     UNION ALL SELECT unnest(ARRAY[0, 'pg_database_owner'::regrole::oid]) WHERE nspname = 'public'
     UNION ALL SELECT 0 FROM tidemark_data.opened WHERE schema = n.oid)),
  new_name::name)
FROM unnest(?::text[], ?::text[]) renamed(new_name, old_name) JOIN pg_namespace n ON nspname = old_name::name
WHERE EXISTS (SELECT FROM tidemark_data.view_schema WHERE schema = n.oid AND name = nspname)
