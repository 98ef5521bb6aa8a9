-- One statement, whose snapshot has each old schema's grants as they were: one's new name may be another's old one.
SELECT tidemark_data.pass_on_usage(coalesce(nspacl, acldefault('n', nspowner)), new_name::name)
FROM unnest(?::text[], ?::text[]) renamed(new_name, old_name) JOIN pg_namespace n ON nspname = old_name::name
WHERE EXISTS (SELECT FROM tidemark_data.view_schema WHERE schema = n.oid AND name = nspname)
