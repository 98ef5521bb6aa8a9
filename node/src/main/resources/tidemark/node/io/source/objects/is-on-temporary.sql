-- Whether the relation "id", or a column of it, would be dropped with some temporary object. No event reports that, or
-- a change to such an object.
(WITH RECURSIVE basis(class, object) AS (
   SELECT 'pg_class'::regclass::oid, id
   UNION SELECT tableoid, oid FROM pg_attrdef
   WHERE adrelid = id AND (SELECT attgenerated <> '' FROM pg_attribute WHERE attrelid = id AND attnum = adnum LIMIT 1)
   UNION
   SELECT below.* FROM basis,
     LATERAL (
       SELECT refclassid, refobjid FROM pg_depend WHERE classid = class AND objid = object
       UNION ALL SELECT 'pg_class'::regclass::oid, typrelid FROM pg_type WHERE class = 'pg_type'::regclass AND oid = object
       OFFSET 0) below
 )
 SELECT true FROM basis WHERE class = 'pg_namespace'::regclass AND object::regnamespace::text ^@ 'pg_temp' LIMIT 1)
