-- Whether "include" and "exclude" select the relation {relation}. What they say of a parent holds for all below it.
-- The names come from the latest catalog, since an old snapshot may not see a table's schema. One that has been dropped
-- since goes by the snapshot's. So do all in a read-only transaction, such as a sync's, which wants the selection at its LSN.
(WITH RECURSIVE above(oid) AS (
   SELECT {relation} UNION SELECT unnest(ARRAY(SELECT inhparent FROM pg_inherits WHERE inhrelid = above.oid)) FROM above
 )
 SELECT bool_or(name LIKE ANY ({included})) AND NOT bool_or(name LIKE ANY ({excluded}))
 FROM above,
   coalesce(
     CASE WHEN NOT current_setting('transaction_read_only')::bool THEN
       nullif(array_to_string((pg_identify_object_as_address('pg_class'::regclass, above.oid, 0)).object_names, '.'), '') END,
     (SELECT nspname || '.' || relname FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
      WHERE pg_class.oid = above.oid)) name)
