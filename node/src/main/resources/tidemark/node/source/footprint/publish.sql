-- By name, not FOR ALL TABLES, and no partitioned table: a later table or partition without a key could
-- then no longer be updated. Tables that first need a replica identity are left to admit().
BEGIN
  EXECUTE concat('CREATE PUBLICATION {name}',
    (SELECT ' FOR TABLE ' || string_agg('ONLY ' || t.oid::regclass, ', ') FROM ({tables}) t WHERE t.identified AND t.publishable),
    CASE WHEN current_setting('server_version_num')::int >= 180000 THEN ' WITH (publish_generated_columns = stored)' END);
END
