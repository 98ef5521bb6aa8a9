-- What an operator may grant on a server or head. A key means the same object at every site, whatever its name is now.
WITH objects(key, class, name, "column", owner, acl, granted) AS (
  SELECT coalesce(f.kind || ' ' || f.object, c.oid::regclass::text), 'TABLE', c.oid::regclass::text, attname, relowner, acl, granted
  FROM pg_class c LEFT JOIN tidemark_data.followed f ON f.relation = c.oid,
    LATERAL (SELECT NULL::name, relacl UNION ALL SELECT attname, attacl FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0) a(attname, acl)
  WHERE f.object IS NOT NULL AND relkind IN ('v', 'r', 'p') OR relkind = 'v' AND relnamespace = 'tidemark'::regnamespace
  UNION ALL
  SELECT f.kind || ' ' || f.object, 'ROUTINE', routine::text, NULL, proowner, proacl, granted
  FROM pg_proc p JOIN tidemark_data.followed f ON f.routine = p.oid WHERE kind = 'ROUTINE' -- Others are Tidemark's, such as a table's filter.
  UNION ALL
  SELECT 'schema ' || nspname, 'SCHEMA', quote_ident(nspname), NULL, nspowner, nspacl, granted
  FROM pg_namespace LEFT JOIN tidemark_data.followed f ON f.kind = 'SCHEMA' AND f.wanted ->> 'name' = quote_ident(nspname)
  WHERE nspname !~ '^(pg_|tidemark(_|$))'
    AND (f.object IS NOT NULL OR pg_namespace.oid IN (SELECT relnamespace FROM pg_class JOIN tidemark_data.followed ON relation = oid)))
