-- Whether "include" and "exclude" select the relation {relation}. What they say of a parent holds for all below it.
-- The names come from the latest catalog, since an old snapshot may not see a table's schema.
(WITH RECURSIVE above(oid) AS (
   SELECT {relation} UNION SELECT unnest(ARRAY(SELECT inhparent FROM pg_inherits WHERE inhrelid = above.oid)) FROM above
 )
 SELECT bool_or(name LIKE ANY ({included})) AND NOT bool_or(name LIKE ANY ({excluded}))
 FROM above,
   array_to_string((pg_identify_object_as_address('pg_class'::regclass, above.oid, 0)).object_names, '.') name)
