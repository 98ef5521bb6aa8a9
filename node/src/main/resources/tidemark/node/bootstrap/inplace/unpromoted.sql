-- Statements that give the new primary what a promotion does not, and the way back needs. They call complete.sql.
SELECT format('SELECT pg_temp.regenerate(%L, %L, %L)', attrelid::regclass, attname, pg_get_expr(adbin, adrelid))
FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE attgenerated = 's'
UNION ALL
-- The note of set-identity.sql, by which "tidemark destroy" gives a table its own replica identity back.
SELECT format('SELECT pg_temp.comment_on_array(%L, %L)', typrelid::regclass, description)
FROM pg_type JOIN pg_description ON (classoid, objoid) = ('pg_type'::regclass, typarray)
WHERE typrelid <> 0 AND description ^@ 'Before Tidemark, '
UNION ALL
-- From 18 on a NOT NULL has a name. That of a partition is its parent's.
SELECT format('SELECT pg_temp.name_not_nulls(%L, %L, %L)', conrelid::regclass, array_agg(attname), array_agg(conname))
FROM pg_constraint JOIN pg_class c ON c.oid = conrelid JOIN pg_attribute ON (attrelid, attnum) = (conrelid, conkey[1])
WHERE contype = 'n' AND conrelid >= 16384 AND conname <> concat(relname, '_', attname, '_not_null')
GROUP BY conrelid
UNION ALL
-- A promotion has a check in the place of a domain's NOT NULL. From 17 on that has a name too.
SELECT format(
  'SELECT pg_temp.forbid_nulls(%L, %L, %L)', y.oid::regtype, stand_in,
  coalesce((SELECT conname FROM pg_constraint WHERE contypid = y.oid AND contype = 'n'), stand_in))
FROM pg_type y, concat(left(typname, 50), '_not_null') stand_in
WHERE typtype = 'd' AND typnotnull AND y.oid >= 16384
  AND NOT EXISTS (SELECT FROM pg_constraint WHERE contypid = y.oid AND contype = 'c' AND conname = stand_in)
