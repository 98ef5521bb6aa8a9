-- Whether something is built on a view or its row type, and all of that is some session's temporary object.
-- A rule, a default, a policy or a trigger has no schema, so that of its relation counts.
SELECT bool_and(coalesce(o.schema, (
  SELECT min(k.relnamespace::regnamespace::text) FROM pg_depend up JOIN pg_class k ON k.oid = up.refobjid
  WHERE (up.classid, up.objid) = (d.classid, d.objid) AND up.refclassid = 'pg_class'::regclass AND up.deptype IN ('a', 'i')), '') ~ '^pg_temp_')
FROM pg_class v JOIN pg_type y ON y.oid = v.reltype
JOIN pg_depend d ON deptype = 'n' AND (refclassid, refobjid) IN (
  ('pg_class'::regclass, v.oid), ('pg_type'::regclass, y.oid), ('pg_type'::regclass, y.typarray))
LEFT JOIN pg_rewrite r ON classid = 'pg_rewrite'::regclass AND r.oid = objid,
pg_identify_object(classid, objid, objsubid) o
WHERE v.oid = to_regclass(?) AND r.ev_class IS DISTINCT FROM v.oid
