-- Part of definitions.sql: whether the chosen objects are tables and sequences that are not busy, and are made of nothing
-- that has code. A trigger, policy, rule or statistics object is among what its table needs. An old snapshot may see two
-- versions of a catalog row.
current_setting('transaction_isolation') = 'read committed'
  AND NOT EXISTS (SELECT FROM busy WHERE oid = ANY ($1))
  AND NOT EXISTS (SELECT FROM pg_namespace WHERE oid = ANY ($1))
  AND NOT EXISTS (SELECT FROM pg_type WHERE oid = ANY ($1))
  AND NOT EXISTS (SELECT FROM pg_proc WHERE oid = ANY ($1))
  AND NOT EXISTS (
    SELECT FROM needed
    WHERE CASE catalog
      WHEN 'pg_attrdef'::regclass THEN true
      WHEN 'pg_constraint'::regclass THEN true
      WHEN 'pg_collation'::regclass THEN true
      WHEN 'pg_class'::regclass THEN (SELECT relkind IN ('r', 'p', 'i', 'I', 't', 'S', 'c') FROM pg_class WHERE oid = id)
      WHEN 'pg_type'::regclass THEN (SELECT true FROM pg_constraint WHERE contypid = id LIMIT 1) IS NULL
      WHEN 'pg_trigger'::regclass THEN (SELECT tgisinternal AND tgenabled = 'O' FROM pg_trigger WHERE oid = id) END IS NOT TRUE)
