-- The former views, each with its origin, and whether anything else depends on it or on its row type.
SELECT v.oid::regclass::text, obj_description(v.oid, 'pg_class'),
  EXISTS (
    SELECT FROM (
        VALUES ('pg_class'::regclass, v.oid), ('pg_type', y.oid), ('pg_type', y.typarray)) own(catalog, object),
      LATERAL (
        SELECT classid, objid FROM pg_depend WHERE refclassid = catalog AND refobjid = object AND deptype = 'n'
        OFFSET 0) d
    WHERE classid <> 'pg_rewrite'::regclass OR (SELECT ev_class FROM pg_rewrite WHERE oid = objid) <> v.oid)
FROM pg_depend member JOIN pg_class v ON v.oid = member.objid JOIN pg_type y ON y.oid = v.reltype
WHERE (member.classid, member.refclassid) = ('pg_class'::regclass, 'pg_namespace'::regclass)
  AND member.refobjid = 'tidemark_retired_views'::regnamespace
