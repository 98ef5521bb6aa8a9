-- The statements that leave the domains among these types without constraints and defaults, as on any replica.
WITH domain AS (SELECT * FROM pg_type WHERE typtype = 'd' AND oid IN (SELECT id FROM tidemark_switchover.among(?::int4[]::oid[])))
SELECT format('ALTER DOMAIN %1$s DROP NOT NULL; ALTER DOMAIN %1$s DROP DEFAULT', oid::regtype) FROM domain
UNION ALL
SELECT format('ALTER DOMAIN %s DROP CONSTRAINT %I', contypid::regtype, conname)
FROM pg_constraint JOIN domain ON domain.oid = contypid WHERE contype = 'c'
