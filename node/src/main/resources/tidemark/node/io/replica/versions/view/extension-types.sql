-- Those of these names that are an extension's types here. Not by to_regtype(), which fails in a schema that our role
-- may not use.
SELECT name FROM pg_depend JOIN pg_type y ON y.oid = objid,
  format_type(y.oid, NULL) name
WHERE classid = 'pg_type'::regclass AND deptype = 'e' AND name = ANY (?::text[])
  AND has_schema_privilege(typnamespace, 'USAGE') AND has_type_privilege(y.oid, 'USAGE')
