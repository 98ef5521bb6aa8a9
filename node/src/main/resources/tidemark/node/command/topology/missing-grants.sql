-- For each of the given grants that this server lacks: its statement, or null without the object.
SELECT w.name,
  'GRANT ' || p.privilege || coalesce(' (' || quote_ident(o."column") || ')', '') || ' ON ' || o.class || ' ' || o.name
    || ' TO ' || quote_ident(w.role) || CASE WHEN w.grantable THEN ' WITH GRANT OPTION' ELSE '' END
FROM jsonb_to_recordset(?::jsonb) w(key text, name text, "column" text, role text, privilege text, grantable bool)
  JOIN unnest(ARRAY['SELECT', 'EXECUTE', 'USAGE']) p(privilege) USING (privilege)
  LEFT JOIN pg_roles r ON rolname = w.role
  LEFT JOIN objects o ON o.key = w.key AND coalesce(o."column", '') = coalesce(w."column", '')
WHERE (o.key IS NOT NULL OR NOT w.key ^@ 'tidemark.') -- A head lacks some of Tidemark's views.
AND NOT EXISTS (
  SELECT FROM aclexplode(o.acl)
  WHERE grantee = CASE w.role WHEN 'public' THEN 0 ELSE r.oid END AND privilege_type = p.privilege AND is_grantable >= w.grantable)
