-- A digest of all in QuickVersions that can change although no relation is invalidated. A pooler may change the backend,
-- and with it the cache that CatalogTripwire goes by.
hash_array_extended(
  ARRAY(
    SELECT xmin FROM pg_namespace UNION ALL SELECT xmin FROM pg_enum UNION ALL SELECT xmin FROM pg_event_trigger
    UNION ALL SELECT xmin FROM pg_ts_dict UNION ALL SELECT xmin FROM pg_ts_config_map),
  (SELECT bit_xor(hashint8extended(version, id)) # pg_backend_pid() FROM ({quick_traces}) traces))
