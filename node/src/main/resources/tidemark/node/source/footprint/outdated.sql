-- Those of some relations whose definition has changed since this transaction's snapshot was taken.
-- DDL acts on the present definition, but a query on the catalogs, such as ours, sees the old one.
SELECT wanted FROM unnest({among}) wanted
WHERE wanted::regclass::text <> wanted::text
  AND ((SELECT count(*) FROM pg_attribute WHERE attrelid = wanted AND attnum > 0)
         IS DISTINCT FROM (SELECT max(relnatts) FROM pg_class WHERE oid = wanted HAVING count(*) = 1)
       OR EXISTS (
         SELECT FROM (SELECT xmax FROM pg_class WHERE oid = wanted UNION ALL SELECT xmax FROM pg_attribute WHERE attrelid = wanted
                      UNION ALL SELECT xmax FROM pg_index WHERE indrelid = wanted
                      UNION ALL SELECT xmax FROM pg_inherits WHERE wanted IN (inhrelid, inhparent)) seen,
                     LATERAL (SELECT pg_current_xact_id()::text::int8) this(own)
         WHERE CASE WHEN xmax::text <> '0'
               THEN pg_xact_status(greatest(own + ((xmax::text::int8 - own + 2147483648) & 4294967295) - 2147483648, 3)::text::xid8) = 'committed' END))
