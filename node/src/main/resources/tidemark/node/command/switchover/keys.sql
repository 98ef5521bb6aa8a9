-- The users' indexes and foreign keys, as (table, key, properties); see Inventory. A table without relhasindex has none
-- that PostgreSQL uses.
WITH relation AS MATERIALIZED (
  SELECT oid, relkind, relhasindex FROM pg_class c
  WHERE relkind IN ('r', 'p', 'm') AND relpersistence <> 't' AND NOT relnamespace = ANY ({ours})
    AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, objsubid) = (c.tableoid, c.oid, 0) AND deptype = 'e')
)
SELECT r.oid::regclass::text, indexrelid::regclass::text,
  format('the index with (unique, primary, exclusion, immediate, partial, columns) = %s',
    (indisunique, indisprimary, indisexclusion, indimmediate, indpred IS NOT NULL,
      ARRAY(SELECT attname FROM unnest(indkey) WITH ORDINALITY part(number, place)
        LEFT JOIN pg_attribute ON (attrelid, attnum) = (indrelid, number) ORDER BY place)))
FROM relation r JOIN pg_index ON indrelid = r.oid JOIN pg_class x ON x.oid = indexrelid
WHERE r.relhasindex AND (indisvalid OR r.relkind = 'p') AND x.relname !~ '^tidemark_stop_[0-9a-f]{32}_'
UNION ALL
SELECT r.oid::regclass::text, format('constraint %I on %s', conname, r.oid::regclass),
  format('the foreign key with (table, deferrable, on update, on delete) = %s', (confrelid::regclass, condeferrable, confupdtype, confdeltype))
FROM relation r JOIN pg_constraint ON conrelid = r.oid WHERE contype = 'f' AND conparentid = 0
