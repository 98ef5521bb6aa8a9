-- A row if a restore could not drop one of these tables, which are made right after the collations of schemas.sql.
-- OIDs wrap around. A copy's other tables are looked at in restore.sql. Any view on a head keeps tidemark.consistent.
SELECT current_database(), name
FROM unnest('{tidemark.consistent, tidemark.serving, tidemark_data.head, tidemark_data.restore_has_finished}'::text[]) name,
  pg_collation first
WHERE collname = '_tm_incarnation' AND collnamespace IN (to_regnamespace('tidemark'), to_regnamespace('tidemark_data'))
  AND (to_regclass(name)::oid::int8 - first.oid::int8) & 4294967295 > 2147483647
