-- The stand-ins for types that no replica can have. types.sql makes them.
SELECT objoid::regtype::text AS name
FROM pg_description
WHERE classoid = 'pg_type'::regclass AND objoid >= 16384 AND description ^@ 'Kept as text by Tidemark: '
