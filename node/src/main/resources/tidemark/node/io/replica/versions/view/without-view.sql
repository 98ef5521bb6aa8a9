-- Up to so many of these names that no view of Tidemark's has. to_regclass() fails in a schema that our role may not use.
SELECT name FROM unnest(?::text[]) name, CAST(parse_ident(name) AS name[]) parts
WHERE NOT EXISTS (
  SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
  WHERE nspname = parts[1] AND relname = parts[2] AND (SELECT tidemark.is_replicated_view(c.oid)))
ORDER BY name LIMIT ?
