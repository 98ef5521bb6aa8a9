-- The stand-ins for types that this server cannot have, each with the reason. types.sql makes them.
SELECT objoid::regtype::text AS name, substring(description FROM ': (.*)') AS reason
FROM pg_description
WHERE classoid = 'pg_type'::regclass AND objoid >= 16384 AND description ^@ 'Kept as text by Tidemark: '
