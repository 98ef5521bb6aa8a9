-- By name, not FOR ALL TABLES: a later table without a key could then no longer be updated.
BEGIN
  EXECUTE concat('CREATE PUBLICATION {name}',
    (SELECT ' FOR TABLE ' || string_agg('ONLY ' || t.oid::regclass, ', ') FROM ({tables}) t WHERE t.key_index IS NOT NULL));
END
