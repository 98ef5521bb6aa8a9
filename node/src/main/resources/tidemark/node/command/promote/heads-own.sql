-- What users have made on a head, tables first, and the roles to which they have granted its views.
SELECT what FROM (
  SELECT rank, pg_describe_object(catalog, id, 0)
  FROM (
      SELECT CASE relkind WHEN 'r' THEN 1 ELSE 2 END, tableoid, oid, relnamespace FROM pg_class
      WHERE oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f') AND NOT tidemark.is_replicated_view(oid)
      UNION ALL SELECT 3, tableoid, oid, pronamespace FROM pg_proc WHERE oid >= 16384) own(rank, catalog, id, schema)
    JOIN pg_namespace n ON n.oid = schema
  WHERE nspname !~ '^(pg_|tidemark(_|$))'
    AND id NOT IN (SELECT coalesce(relation::oid, routine::oid, 0) FROM tidemark_data.followed)
    AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid) = (catalog, id) AND deptype IN ('e', 'i'))
  UNION
  SELECT 4, 'the grants to ' || CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END
  FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace, aclexplode(relacl)
  WHERE relkind = 'v' AND nspname !~ '^tidemark(_|$)' AND grantee <> relowner
    AND NOT EXISTS (
      SELECT FROM tidemark_data.followed, jsonb_to_recordset(granted) given(role name)
      WHERE relation = c.oid AND role = CASE grantee WHEN 0 THEN 'public' ELSE pg_get_userbyid(grantee) END)
    AND tidemark.is_replicated_view(c.oid)) found(rank, what)
ORDER BY rank, what
