-- The columns of the given catalogs, and whether each one's stored bytes follow from its binary form.
SELECT attrelid::int4, attname, attlen, attalign,
       CASE WHEN atttypid = 'name'::regtype THEN 'NAME'
            WHEN atttypid = 'text'::regtype THEN 'SHORT_TEXT'
            WHEN atttypid IN ('int2vector'::regtype, 'oidvector'::regtype) THEN 'VECTOR'
            WHEN attbyval THEN 'NUMBER'
            ELSE 'HIDDEN' END AS form
FROM pg_attribute WHERE attrelid = ANY (?::oid[]) AND attnum > 0
ORDER BY attrelid, attnum
