-- Part of the event trigger. It reports what a command did to objects that tables depend on without being locked for
-- it: those whose names a value can print (see ObjectKind), and the functions of generated columns. $1 is the event, $2
-- the tag. The former name of an altered object is not known, so any ALTER counts. Tables and schemas are left to
-- CatalogUpdater, which does know theirs.
DECLARE
  catalogs text[];
  kinds text[];
  computed int4[];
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
    IF $2 ~ '^(CREATE OPERATOR|(CREATE|ALTER) (FUNCTION|ROUTINE|AGGREGATE))$'
      AND current_setting('server_version_num')::int < 180000 THEN
      -- The command is on a function that a generated column calls, or on a name that such a function's body looks up
      -- each time that it is parsed. Names are found as in own-functions.sql.
      -- Thousands of defaults may call one function, so the functions are matched first, and then their columns are
      -- found.
      SELECT array_agg(DISTINCT adrelid::int4) INTO computed
      FROM (
          SELECT id
          FROM (
              SELECT DISTINCT refobjid FROM pg_depend
              WHERE (refclassid, classid) = ('pg_proc'::regclass, 'pg_attrdef'::regclass)) called(id),
            LATERAL (SELECT prosrc AS body FROM pg_proc WHERE oid = id LIMIT 1) definition
          WHERE EXISTS (
            SELECT FROM pg_event_trigger_ddl_commands() command
            WHERE CASE command.classid
              WHEN 'pg_proc'::regclass THEN command.objid = id
                OR EXISTS (
                  SELECT FROM regexp_matches(body, '(?:"([^"]+)"|([[:alnum:]_$]+))(?=\s*(?:\(|--))', 'g') word
                  JOIN pg_proc ON oid = command.objid AND proname = coalesce(word[1], lower(word[2] COLLATE "C"))::name)
              WHEN 'pg_operator'::regclass THEN EXISTS (
                SELECT FROM pg_operator
                WHERE oid = command.objid AND greatest(oprleft, oprright) < 16384 AND strpos(body, oprname) > 0) END)
          OFFSET 0) affected,
        LATERAL (
          SELECT adrelid FROM pg_depend d JOIN pg_attrdef ON pg_attrdef.oid = d.objid
          WHERE (d.refclassid, d.refobjid, d.classid) = ('pg_proc'::regclass, affected.id, 'pg_attrdef'::regclass)
            AND (SELECT attgenerated <> '' FROM pg_attribute WHERE attrelid = adrelid AND attnum = adnum LIMIT 1)
          OFFSET 0) generated;
    END IF;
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
  IF kinds IS NULL AND computed IS NULL THEN
    RETURN;
  ELSIF NOT EXISTS (SELECT FROM pg_get_replication_slots() WHERE slot_name = '{name}'
                    AND datoid = (SELECT oid FROM pg_database WHERE datname = current_database())) THEN
    RETURN;
  END IF;
  IF kinds IS NOT NULL THEN
    PERFORM {name}.announce(
      'NamesChanged', json_build_object('kinds', kinds, 'transaction', pg_current_xact_id()::text::int8));
  END IF;
  IF computed IS NOT NULL THEN
    PERFORM {name}.announce('Close', json_build_object('tables', computed, 'cause', 'FUNCTION_CHANGED', 'detail', ''));
  END IF;
END
