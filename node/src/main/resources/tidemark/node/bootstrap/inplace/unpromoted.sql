-- Statements that give the new primary what a promotion does not, and the way back needs. They call regenerate.sql.
SELECT format('SELECT pg_temp.regenerate(%L, %L, %L)', attrelid::regclass, attname, pg_get_expr(adbin, adrelid))
FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE attgenerated = 's'
UNION ALL
-- The note of set-identity.sql, by which "tidemark destroy" gives a table its own replica identity back.
SELECT format('SELECT pg_temp.comment_on_array(%L, %L)', typrelid::regclass, description)
FROM pg_type JOIN pg_description ON (classoid, objoid) = ('pg_type'::regclass, typarray)
WHERE typrelid <> 0 AND description ^@ 'Before Tidemark, '
