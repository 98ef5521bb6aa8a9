-- A text that changes whenever a definition does. It locks no table of a user's.
--
-- A changed catalog row is a new row version, with a new xmin. pg_class is hashed by its content instead, since
-- TRUNCATE and VACUUM FULL replace its rows too. Temporary objects are skipped.
WITH temporary_relation AS MATERIALIZED (SELECT oid FROM pg_class WHERE relpersistence = 't'),
temporary_schema AS MATERIALIZED (SELECT oid FROM pg_namespace WHERE nspname ~ '^pg_(toast_)?temp_')
SELECT concat_ws(
  ' ', count(*), sum(xmin::text::int8),
  (SELECT sum(
     hashtextextended(
       concat_ws(
         ' ', oid, relname, relnamespace, relowner, relacl, reloptions, relpersistence, relispartition,
         relpartbound, relrowsecurity, relforcerowsecurity, relreplident, relispopulated) COLLATE "C",
       0))
   FROM pg_class WHERE (oid >= 16384 OR relacl IS NOT NULL) AND relpersistence <> 't' AND relkind <> 't'),
  EXISTS (SELECT FROM pg_largeobject_metadata))
FROM (
  SELECT xmin FROM pg_attribute WHERE attrelid >= 16384 AND attnum > 0 AND attrelid NOT IN (TABLE temporary_relation)
  UNION ALL SELECT xmin FROM pg_attrdef WHERE adrelid NOT IN (TABLE temporary_relation)
  UNION ALL SELECT xmin FROM pg_index WHERE indrelid NOT IN (TABLE temporary_relation)
  UNION ALL SELECT xmin FROM pg_trigger WHERE tgrelid NOT IN (TABLE temporary_relation)
  UNION ALL SELECT xmin FROM pg_rewrite WHERE ev_class NOT IN (TABLE temporary_relation)
  UNION ALL SELECT xmin FROM pg_sequence WHERE seqrelid NOT IN (TABLE temporary_relation)
  UNION ALL SELECT xmin FROM pg_inherits WHERE inhrelid NOT IN (TABLE temporary_relation)
  UNION ALL SELECT xmin FROM pg_constraint WHERE connamespace NOT IN (TABLE temporary_schema)
  UNION ALL SELECT xmin FROM pg_type
  WHERE (oid >= 16384 OR typacl IS NOT NULL) AND typnamespace NOT IN (TABLE temporary_schema)
  UNION ALL SELECT xmin FROM pg_proc
  WHERE (oid >= 16384 OR proacl IS NOT NULL) AND pronamespace NOT IN (TABLE temporary_schema)
  UNION ALL SELECT xmin FROM pg_namespace WHERE oid NOT IN (TABLE temporary_schema)
  UNION ALL SELECT xmin FROM pg_description WHERE objoid >= 16384
    AND (classoid, objoid) NOT IN ( -- Capture rewrites this comment at each start.
      SELECT tableoid, oid FROM pg_constraint
      WHERE conname = 'anchor' AND connamespace IN (SELECT oid FROM pg_namespace WHERE nspname ~ '^tidemark_[0-9a-f]+_[0-9]+$'))
  -- ALTER SEQUENCE ... OWNED BY changes nothing else.
  UNION ALL SELECT xmin FROM pg_depend
  WHERE classid = 'pg_class'::regclass AND objid IN (SELECT seqrelid FROM pg_sequence EXCEPT TABLE temporary_relation)
  UNION ALL SELECT xmin FROM pg_enum
  UNION ALL SELECT xmin FROM pg_policy
  UNION ALL SELECT xmin FROM pg_statistic_ext
  UNION ALL SELECT xmin FROM pg_extension
  UNION ALL SELECT xmin FROM pg_default_acl
  UNION ALL SELECT xmin FROM pg_event_trigger
  UNION ALL SELECT xmin FROM pg_publication
  UNION ALL SELECT xmin FROM pg_operator WHERE oid >= 16384
  UNION ALL SELECT xmin FROM pg_opclass WHERE oid >= 16384
  UNION ALL SELECT xmin FROM pg_cast WHERE oid >= 16384
  UNION ALL SELECT xmin FROM pg_collation WHERE oid >= 16384
  UNION ALL SELECT xmin FROM pg_ts_config WHERE oid >= 16384
  UNION ALL SELECT xmin FROM pg_ts_config_map
  UNION ALL SELECT xmin FROM pg_ts_dict
  UNION ALL SELECT xmin FROM pg_conversion WHERE oid >= 16384
  UNION ALL SELECT xmin FROM pg_language
  UNION ALL SELECT xmin FROM pg_foreign_server
  UNION ALL SELECT s.xmin FROM pg_db_role_setting s JOIN pg_database d ON d.oid = setdatabase
  WHERE datname = current_database()
  -- By its content too, since a promotion closes the database between two readings.
  UNION ALL SELECT hashtext((to_jsonb(d) - 'datallowconn' - 'datfrozenxid' - 'datminmxid')::text COLLATE "C")::oid::text::xid
  FROM pg_database d WHERE datname = current_database()
  UNION ALL SELECT hashtext(concat_ws(' ', oid, rolname, rolsuper) COLLATE "C")::oid::text::xid FROM pg_roles
  WHERE oid IN (
    SELECT refobjid FROM pg_shdepend JOIN pg_database d ON d.oid = dbid WHERE datname = current_database())) versions
