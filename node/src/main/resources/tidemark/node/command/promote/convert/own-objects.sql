-- The objects in a schema that are neither Tidemark's nor a role's, nor among the given names; none if the role owns the
-- schema already, or has our rights.
SELECT pg_describe_object(catalog, id, 0)
FROM (SELECT ?::name, ?::name, ?::name[]) given(schema, role, names) JOIN pg_namespace n ON nspname = schema,
  LATERAL (
    SELECT tableoid, oid, relname, relowner FROM pg_class
    WHERE relnamespace = n.oid AND relkind IN ('r', 'p', 'v', 'm', 'f') AND NOT tidemark.is_replicated_view(oid)
    UNION ALL SELECT tableoid, oid, proname, proowner FROM pg_proc WHERE pronamespace = n.oid) own(catalog, id, name, owner)
WHERE role NOT IN (pg_get_userbyid(nspowner), pg_get_userbyid(owner), 'pg_database_owner') AND name <> ALL (names)
  AND NOT EXISTS (SELECT FROM pg_roles r WHERE rolname = role AND pg_has_role(r.oid, current_user, 'USAGE'))
  AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid) = (catalog, id) AND deptype IN ('e', 'i'))
ORDER BY 1 LIMIT 1
