-- The JSON of a Table.Column, from attnum, attname, atttypid, atttypmod and attcollation. Its "type" is the replica's.
-- It runs inside users' DDL, so it is only index probes: no join to plan, and no table lock.
-- A transaction with an old snapshot can see two versions of a catalog row, hence LIMIT 1.
jsonb_build_object(
  'number', attnum, 'name', attname, 'type_oid', atttypid::int4, 'type_modifier', atttypmod,
  'collations', CASE WHEN attcollation >= 16384 THEN ARRAY[attcollation::int4] ELSE '{}' END,
  'type', coalesce(
    (SELECT (
         SELECT CASE
           -- Row types of tables and views, and built-in types that name the source's objects or accept no input.
           WHEN CASE
               WHEN element.typtype = 'c'
                 THEN (SELECT relkind <> 'c' FROM pg_class WHERE pg_class.oid = element.typrelid LIMIT 1)
               ELSE element.oid < 16384
                 AND (
                   element.typcategory = 'Z' AND element.typname <> 'char'
                     OR element.typname IN ('aclitem', 'gtsvector')
                     -- New in PostgreSQL 19, so an older replica lacks it.
                     OR element.typname = 'oid8'
                     OR element.typname ^@ 'reg' AND element.typname NOT IN ('regconfig', 'regdictionary')) END
             THEN CASE WHEN element.oid = atttypid THEN 'text' ELSE 'text[]' END
           WHEN element.oid < 16384 OR element.typtype <> 'b'
               OR (
                 SELECT true FROM pg_depend
                 WHERE classid = 'pg_type'::regclass AND objid = element.oid AND deptype = 'e' LIMIT 1)
             THEN format_type(atttypid, atttypmod)
           -- A user's base type is a domain over text on the replica (types.sql), which has no modifier and no other
           -- delimiter.
           WHEN element.oid <> atttypid AND element.typdelim <> ',' THEN 'text'
           ELSE format_type(atttypid, NULL) END
         FROM pg_type element
         WHERE element.oid = CASE
           WHEN declared.typsubscript = 'array_subscript_handler'::regproc THEN declared.typelem ELSE declared.oid END
         LIMIT 1)
       || CASE
         WHEN attcollation IN (0, declared.typcollation) THEN '' ELSE ' COLLATE ' || attcollation::regcollation END
     FROM pg_type declared WHERE declared.oid = atttypid LIMIT 1),
    format_type(atttypid, atttypmod)))
