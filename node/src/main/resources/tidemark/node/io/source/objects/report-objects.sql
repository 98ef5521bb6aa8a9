-- Part of the event trigger. It reports what a command did to objects that tables depend on without being locked for it:
-- those whose names a value can print (see ObjectKind), and the functions of generated columns. $1 is the event, $2 the tag.
-- The former name of an altered object is not known, so any ALTER counts. Tables and schemas are left to CatalogUpdater,
-- which does know theirs.
DECLARE
  catalogs text[];
  kinds text[];
  computed int4[];
BEGIN
  IF $1 = 'sql_drop' THEN
    SELECT array_agg(DISTINCT classid::regclass::text) INTO catalogs FROM pg_event_trigger_dropped_objects() WHERE objsubid = 0 AND NOT is_temporary;
  ELSE
    SELECT array_agg(DISTINCT CASE object_type WHEN 'table constraint' THEN 'pg_class' -- Its index is renamed with it.
                                               ELSE classid::regclass::text END) INTO catalogs
    FROM pg_event_trigger_ddl_commands()
    WHERE command_tag = $2 AND $2 ^@ 'ALTER' AND objsubid = 0 AND object_type NOT IN ('table', 'schema') AND schema_name IS DISTINCT FROM 'pg_temp';
    IF $2 IN ('CREATE FUNCTION', 'ALTER FUNCTION', 'ALTER ROUTINE') AND current_setting('server_version_num')::int < 180000 THEN
      SELECT array_agg(DISTINCT adrelid::int4) INTO computed
      FROM pg_event_trigger_ddl_commands() command
        JOIN pg_depend d ON (d.refclassid, d.refobjid, d.classid) = (command.classid, command.objid, 'pg_attrdef'::regclass)
        JOIN pg_attrdef ON pg_attrdef.oid = d.objid
      WHERE (SELECT attgenerated <> '' FROM pg_attribute WHERE attrelid = adrelid AND attnum = adnum LIMIT 1);
    END IF;
  END IF;
  IF catalogs IS NOT NULL THEN
    -- A view has a row type, and a composite type is a relation.
    SELECT array_agg(DISTINCT kind) INTO kinds
    FROM (VALUES ('RELATION', 'pg_class'), ('RELATION', CASE WHEN $2 = 'ALTER TYPE' THEN 'pg_type' END), ('TYPE', 'pg_type'),
                 ('TYPE', CASE WHEN $2 ^@ 'ALTER' THEN 'pg_class' END), ('FUNCTION', 'pg_proc'), ('OPERATOR', 'pg_operator'),
                 ('COLLATION', 'pg_collation'), ('TEXT_SEARCH', 'pg_ts_config'), ('TEXT_SEARCH', 'pg_ts_dict'), ('SCHEMA', 'pg_namespace')
         ) known(kind, catalog)
    WHERE catalog = ANY (catalogs) OR $2 = 'ALTER EXTENSION';
  END IF;

  -- A database that was restored from a dump has the trigger, but no slot.
  IF kinds IS NULL AND computed IS NULL THEN
    RETURN;
  ELSIF NOT EXISTS (SELECT FROM pg_get_replication_slots() WHERE slot_name = '{name}'
                    AND datoid = (SELECT oid FROM pg_database WHERE datname = current_database())) THEN
    RETURN;
  END IF;
  IF kinds IS NOT NULL THEN
    PERFORM {name}.write_notice(0, 'NamesChanged', json_build_object('kinds', kinds, 'transaction', pg_current_xact_id()::text::int8));
  END IF;
  IF computed IS NOT NULL THEN
    PERFORM {name}.announce('Close', json_build_object('tables', computed, 'cause', 'FUNCTION_CHANGED', 'detail', ''));
  END IF;
END
