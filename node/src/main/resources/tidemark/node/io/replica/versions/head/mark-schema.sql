-- Gives a shard the marker of its present schema, unless the latest one has the same fingerprint (see SchemaMarker).
DO $$
DECLARE
  old record;
BEGIN
  IF (
    SELECT obj_description(oid, 'pg_ts_config') FROM ({markers}) m ORDER BY since DESC
    LIMIT 1) IS NOT DISTINCT FROM '{fingerprint}' THEN
    RETURN;
  END IF;
  -- Once the shard has removed the row versions below a marker, no head that is served names an earlier one.
  FOR old IN
  SELECT oid FROM ({markers}) m
  WHERE since >= {since}
    OR since < (SELECT max(since) FROM ({markers}) later, tidemark_data.shard WHERE since <= collected)
  LOOP
    EXECUTE format('DROP TEXT SEARCH CONFIGURATION %s', old.oid::regconfig);
  END LOOP;
  CREATE TEXT SEARCH CONFIGURATION tidemark_data.schema_{since}_{owner} (PARSER = pg_catalog.default);
  COMMENT ON TEXT SEARCH CONFIGURATION tidemark_data.schema_{since}_{owner} IS '{fingerprint}';
END $$
