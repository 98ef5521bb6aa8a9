-- Part of the event trigger. It reports what a command did to objects that tables depend on without being locked for
-- it: those whose names a value can print (see ObjectKind). $1 is the event, $2 the tag.
-- The former name of an altered object is not known, so any ALTER counts. Tables and schemas are left to
-- CatalogUpdater, which does know theirs.
DECLARE
  catalogs text[];
  kinds text[];
BEGIN
  IF $1 = 'sql_drop' THEN
    SELECT array_agg(DISTINCT classid::regclass::text) INTO catalogs FROM pg_event_trigger_dropped_objects()
    WHERE objsubid = 0 AND NOT is_temporary;
  ELSE
    -- Its index is renamed with it.
    SELECT array_agg(DISTINCT CASE object_type WHEN 'table constraint' THEN 'pg_class' ELSE classid::regclass::text END)
    INTO catalogs
    FROM pg_event_trigger_ddl_commands()
    WHERE command_tag = $2 AND $2 ^@ 'ALTER' AND objsubid = 0 AND object_type NOT IN ('table', 'schema')
      AND schema_name IS DISTINCT FROM 'pg_temp';
  END IF;
  IF catalogs IS NOT NULL THEN
    -- A view has a row type, and a composite type is a relation.
    SELECT array_agg(DISTINCT kind) INTO kinds
    FROM (
      VALUES ('RELATION', 'pg_class'), ('RELATION', CASE WHEN $2 = 'ALTER TYPE' THEN 'pg_type' END),
        ('TYPE', 'pg_type'),
        ('TYPE', CASE WHEN $2 ^@ 'ALTER' THEN 'pg_class' END), ('FUNCTION', 'pg_proc'), ('OPERATOR', 'pg_operator'),
        ('COLLATION', 'pg_collation'), ('TEXT_SEARCH', 'pg_ts_config'), ('TEXT_SEARCH', 'pg_ts_dict'),
        ('SCHEMA', 'pg_namespace')) known(kind, catalog)
    WHERE catalog = ANY (catalogs) OR $2 = 'ALTER EXTENSION';
  END IF;

  -- A database that was restored from a dump has the trigger, but no slot.
  IF kinds IS NULL THEN
    RETURN;
  ELSIF NOT EXISTS (SELECT FROM pg_get_replication_slots() WHERE slot_name = '{name}'
                    AND datoid = (SELECT oid FROM pg_database WHERE datname = current_database())) THEN
    RETURN;
  END IF;
  PERFORM {name}.announce(
    'NamesChanged', json_build_object('kinds', kinds, 'transaction', pg_current_xact_id()::text::int8));
END
