-- What the promoted database computes anew, and so may have with other contents.
SELECT
  CASE relkind WHEN 'm' THEN 'the stored rows of materialized view ' ELSE 'the position of sequence ' END
    || c.oid::regclass,
  CASE relkind WHEN 'm' THEN 'it is refreshed, and so may get other rows' ELSE 'it belongs to an extension' END
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE (relkind = 'm' AND relispopulated
    OR relkind = 'S' AND EXISTS (SELECT FROM pg_depend WHERE (classid, objid) = (c.tableoid, c.oid) AND deptype = 'e'))
  AND nspname !~ '^tidemark(_[0-9a-f]+_[0-9]+(_notes)?|_data)?$'
ORDER BY 1
