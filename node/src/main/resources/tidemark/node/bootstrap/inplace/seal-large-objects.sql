-- A large object can have no trigger, and privileges do not bind a superuser. So all are moved out of the catalogs, in
-- one transaction. The pages go too, or whoever created an object with the same number could read them. Comments and
-- dependencies stay where they are.
WITH moved AS (DELETE FROM pg_largeobject_metadata RETURNING oid, lomowner, lomacl)
INSERT INTO tidemark_switchover.large_objects TABLE moved;
WITH moved AS (DELETE FROM pg_largeobject RETURNING loid, pageno, data)
INSERT INTO tidemark_switchover.large_object_pages TABLE moved
