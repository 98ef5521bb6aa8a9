-- The event trigger on sql_drop and ddl_command_end. It writes a SchemaChange.Ddl into the WAL, inside the user's
-- transaction, with the state of all that the command may have changed. What that means for the replica is decided by
-- CatalogUpdater. A relation that cannot be described is reported as invisible, and so is closed. The command fails
-- only if it could not be reported at all, has emptied the signing secret, or takes a table out of its transaction's cut-off.
#variable_conflict use_column
DECLARE
  _named oid[];          -- The relations that the command names. NULL if it may have reached others too.
  _types oid[];          -- The types and collations that it altered.
  _row_types oid[];      -- The composite types and views that it altered, by their OIDs in pg_class.
  _schemas oid[];        -- The schemas that it created or altered.
  _dropped oid[];
  _dropped_types oid[];
  _dropped_schemas oid[];
  _publication boolean;  -- It altered or dropped a publication as a whole.
  _other_objects boolean; -- It names something other than a table, a column or a schema.
  _privileges boolean;   -- It may have granted or revoked something on a table.
  _examined oid[];
  _exclusive oid[];
  _filled oid[];         -- The table that it has created with its rows, or has made a logged one.
  _outlined oid[];       -- Those that it may have reached, and that others have locked.
  _savepoint int8;
  _relations json;
  _described_types json;
  _roots oid[];
  _described record;
  _fresh boolean := current_setting('transaction_isolation') = 'read committed';
  _is_new boolean;
  _installed boolean;
  _lasting boolean := true; -- It may have changed something that is not temporary.
BEGIN
  IF current_setting('{name}.own_ddl', true) <> '' THEN
    IF {name}.is_own_ddl() THEN
      RETURN;
    END IF;
  END IF;
  -- In a switchover, the promotion goes on to drop what made this database a replica. No catalog has any of that.
  IF tg_tag ^@ 'DROP ' AND tg_tag <> 'DROP INDEX' AND current_setting('application_name') ^@ 'tidemark promote' THEN
    IF (SELECT rolsuper FROM pg_roles WHERE rolname = session_user) THEN
      RETURN;
    END IF;
  END IF;
  IF tg_tag = 'REFRESH MATERIALIZED VIEW' THEN
    IF to_regclass('{name}.signing_secret') IN ({exclusive_locks}) THEN
      -- Only WITH NO DATA empties it. A restore refreshes a new view, which never had the secret.
      IF {name}.secret() IS NULL AND {is_installed}
          AND EXISTS (SELECT FROM pg_class WHERE oid = to_regclass('{name}.signing_secret') AND NOT relispopulated) THEN
        RAISE 'materialized view {name}.signing_secret must not be emptied' USING ERRCODE = '55000',
          DETAIL = 'Tidemark signs its reports of schema changes with it, and would have to copy all tables again.',
          HINT = 'Leave out the materialized views of schemas whose names begin with tidemark_.';
      END IF;
    END IF;
  END IF;

  BEGIN
    IF tg_tag = 'ALTER TABLE' AND tg_event <> 'sql_drop' AND current_setting('{name}.suspended', true) <> '' THEN
      PERFORM {name}.resume_publishing();
    END IF;
    IF tg_event = 'sql_drop' THEN
      PERFORM {name}.report_objects(tg_event, tg_tag);
      SELECT CASE
          WHEN tg_tag <> 'ALTER TABLE'
              AND bool_or(
                object_type IN ('index', 'table column') AND (original OR normal)
                  OR object_type = 'composite type column' AND NOT _fresh
                  OR object_type = 'publication relation' AND tg_tag = 'ALTER PUBLICATION')
            THEN NULL
          ELSE '{}'::oid[] END,
        array_agg(objid) FILTER (WHERE object_type IN ('table', 'foreign table')),
        array_agg(objid) FILTER (
          WHERE object_type IN ('type', 'collation') AND tg_tag !~ '^DROP (TABLE|VIEW|MATERIALIZED VIEW)$'),
        array_agg(objid) FILTER (WHERE object_type = 'schema'),
        array_agg((SELECT reltype FROM pg_class WHERE oid = objid))
          FILTER (WHERE object_type = 'composite type column'),
        bool_or(object_type = 'publication')
      INTO _named, _dropped, _dropped_types, _dropped_schemas, _types, _publication
      FROM pg_event_trigger_dropped_objects() WHERE NOT is_temporary;
      IF tg_tag = 'ALTER TABLE' THEN
        PERFORM {name}.note_replaced_key();
      END IF;
    ELSE
      SELECT CASE
          WHEN bool_or(
              object_type IN ('extension', 'publication relation', 'composite type', 'composite type column')
                  AND command_tag ^@ 'ALTER'
                -- A column list decides whether a key counts; see is-unreliable-key.sql.
                OR command_tag = 'CREATE PUBLICATION'
                -- PostgreSQL does not list the commands that a function runs during a refresh.
                OR command_tag = 'REFRESH MATERIALIZED VIEW'
                OR classid = 'pg_class'::regclass
                  AND (
                    relkind IS NULL OR relhassubclass OR relkind = 'p'
                      -- An old snapshot may not know of the first child.
                      OR NOT _fresh AND command_tag ~ '^(ALTER|CREATE VIEW)'))
            THEN NULL
          ELSE coalesce(array_agg(oid) FILTER (WHERE relkind IN ('r', 'f')), '{}') END,
        array_agg(objid) FILTER (WHERE object_type IN ('type', 'collation') AND command_tag ^@ 'ALTER'),
        array_agg(oid) FILTER (
          WHERE relkind IN ('c', 'v', 'm')
            AND command_tag IN ('ALTER TYPE', 'ALTER TABLE', 'ALTER VIEW', 'CREATE VIEW')),
        array_agg(objid) FILTER (WHERE object_type = 'schema'),
        bool_or(object_type = 'publication'),
        bool_or(objsubid = 0 AND object_type NOT IN ('table', 'schema')),
        bool_or(command_tag IN ('GRANT', 'REVOKE') AND object_type = 'TABLE')
      INTO _named, _types, _row_types, _schemas, _publication, _other_objects, _privileges
      FROM pg_event_trigger_ddl_commands()
      LEFT JOIN LATERAL (
        SELECT oid, relkind, relhassubclass FROM pg_class
        WHERE classid = 'pg_class'::regclass
          AND oid = coalesce((SELECT indrelid FROM pg_index WHERE indexrelid = objid LIMIT 1), objid) LIMIT 1) c ON true
      WHERE schema_name IS DISTINCT FROM 'pg_temp' AND command_tag NOT IN ('COMMENT', 'SECURITY LABEL');
      IF _other_objects AND tg_tag ^@ 'ALTER' THEN
        PERFORM {name}.report_objects(tg_event, tg_tag);
      END IF;
      IF _row_types IS NOT NULL THEN
        _types := _types || (SELECT array_agg(reltype) FROM pg_class WHERE oid = ANY (_row_types) AND {is_column_type});
      ELSIF tg_tag = 'CREATE RULE' THEN
        -- On PostgreSQL 15 this rule turns a table into a view.
        SELECT array_agg(ev_class) INTO _dropped
        FROM pg_event_trigger_ddl_commands() JOIN pg_rewrite ON oid = objid AND rulename = '_RETURN';
      ELSIF tg_tag = 'ALTER EXTENSION' THEN
        -- A table's version does not show that it has joined or left an extension.
        PERFORM set_config('{name}.reported', '', true);
        _types := _types
          || ARRAY(
            SELECT d.objid
            FROM pg_event_trigger_ddl_commands() c JOIN pg_depend d ON (refclassid, refobjid) = (c.classid, c.objid)
            WHERE d.classid IN ('pg_type'::regclass, 'pg_collation'::regclass) AND deptype = 'e');
      END IF;
    END IF;
    IF tg_event = 'sql_drop' THEN
      PERFORM FROM pg_event_trigger_dropped_objects() WHERE original AND NOT is_temporary LIMIT 1;
    ELSE
      PERFORM FROM pg_event_trigger_ddl_commands()
      WHERE schema_name IS DISTINCT FROM 'pg_temp' AND command_tag <> 'REFRESH MATERIALIZED VIEW' LIMIT 1;
    END IF;
    _lasting := FOUND;
  EXCEPTION WHEN transaction_rollback OR lock_not_available OR insufficient_resources OR program_limit_exceeded THEN
    RAISE; -- A user can bring these about, and the locks would not show what was dropped or renamed.
  WHEN OTHERS THEN
    _named := NULL;
  END;
  IF _privileges OR tg_tag = 'DROP OWNED' AND tg_event <> 'sql_drop' THEN
    PERFORM {name}.announce('LimitsChanged', report) FROM {report_grants} granted(report) WHERE {is_installed};
  END IF;
  _installed := {is_installed}; -- If not, the triggers only keep the tables updatable.
  IF _installed AND _lasting THEN
    PERFORM {name}.report_definitions(tg_event, tg_tag);
  END IF;
  IF _installed AND tg_event = 'sql_drop' AND _dropped IS NOT NULL THEN
    PERFORM {name}.report_unpublished_drops();
  END IF;
  IF _named = '{}' AND num_nonnulls(_types, _schemas, _dropped, _dropped_types, _dropped_schemas) = 0
    AND _publication IS NOT TRUE THEN
    RETURN;
  ELSIF _installed THEN
    PERFORM pg_logical_emit_message(true, '{name}', ''); -- Gives the savepoint a transaction id.
  END IF;

  -- A command does not say which partitions, children or typed tables it went through, nor whose index it dropped.
  -- PostgreSQL alters no table without locking it, so the locks say where to look. They decide nothing.
  SELECT array_agg(DISTINCT relation) FILTER (
      WHERE locktype = 'relation' AND relation >= 16384 AND coalesce(relation = ANY (_named), true)),
    array_agg(relation) FILTER (WHERE locktype = 'relation' AND mode = 'AccessExclusiveLock'),
    max((transactionid::text::int8 - pg_current_xact_id()::text::int8) & 4294967295)
  INTO _examined, _exclusive, _savepoint
  FROM pg_lock_status()
  WHERE pid = pg_backend_pid() AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock', 'SIReadLock');

  BEGIN
    IF _named IS NULL THEN
      _examined := {name}.not_yet_reported(_examined);
      IF NOT _fresh THEN
        -- An old snapshot may not see a composite type, or that a column has come to use a table's row type.
        _types := _types
          || ARRAY(
            SELECT to_regtype(identity)::oid FROM unnest(_exclusive) id, pg_identify_object('pg_class'::regclass, id, 0)
            WHERE type IN ('table', 'foreign table', 'composite type', 'view', 'materialized view')
              AND NOT schema ^@ 'pg_');
      END IF;
    ELSIF current_setting('{name}.reported', true) <> '' THEN
      PERFORM set_config('{name}.reported', coalesce(string_agg(entry, ','), ''), true)
      FROM string_to_table(current_setting('{name}.reported'), ',') entry
      WHERE split_part(entry, '=', 1) <> ALL (_named::text[]);
    END IF;
    IF tg_tag = 'ALTER SCHEMA' OR _named IS NULL AND tg_tag ^@ 'ALTER' THEN
      IF NOT {name}.selects_everything() THEN
        -- A new name or parent can take a table into or out of the selection, and with it those below it, which it does
        -- not lock. A partitioned table's new name shows in its row type.
        WITH RECURSIVE below(id) AS (
          SELECT oid FROM pg_class WHERE relnamespace = ANY (_schemas) AND relkind IN ('r', 'p', 'f')
          UNION SELECT oid FROM pg_class
          WHERE oid = ANY (_examined)
            AND (relkind = 'r' OR (SELECT bool_or({is_own_row}) FROM pg_type WHERE oid = reltype))
          UNION SELECT unnest(ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = id)) FROM below
        )
        SELECT array_agg(id) FILTER (WHERE NOT is_taken), array_agg(id) FILTER (WHERE is_taken)
        INTO _examined, _outlined
        FROM (
          SELECT id,
            id IN (
              SELECT relation FROM pg_lock_status()
              WHERE locktype = 'relation' AND mode = 'AccessExclusiveLock' AND pid IS DISTINCT FROM pg_backend_pid()
                AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
              EXCEPT SELECT unnest(_examined))
          FROM (SELECT id FROM below WHERE id::regclass::text <> id::text UNION SELECT unnest(_examined)) reached
        ) judged(id, is_taken);
      END IF;
    END IF;
    IF tg_tag = 'ALTER TABLE' AND tg_event <> 'sql_drop' THEN
      PERFORM {name}.forget_identities();
    END IF;
    IF _examined <> '{}' THEN
      -- If a table has to be prepared, it is described again afterwards. A new one nearly always has to.
      _is_new := _fresh AND tg_tag = 'CREATE TABLE' AND _examined <@ _named AND _examined <@ _exclusive;
      IF _is_new THEN
        PERFORM {name}.prepare(id, _installed AND pg_relation_size(id) = 0, false) FROM unnest(_examined) id;
      END IF;
      FOR _round IN CASE WHEN _is_new THEN 2 ELSE 1 END .. 2 LOOP
        IF _fresh THEN
          _described := {name}.describe_common(_examined, _exclusive);
        END IF;
        IF NOT _fresh THEN
          _described := {name}.describe_thoroughly(_examined, _exclusive);
          -- Only DROP INDEX CONCURRENTLY can take a replica identity away under a weaker lock.
          _described._unprepared := CASE
            WHEN tg_tag = 'DROP INDEX' THEN _examined
            ELSE (SELECT array_agg(id) FROM unnest(_examined) id WHERE id IN (SELECT unnest(_exclusive))) END;
        ELSIF _described._complete IS NOT TRUE THEN
          _described := {name}.describe_thoroughly(_examined, _exclusive);
        END IF;
        IF _named <> '{}' AND _named <@ _exclusive THEN
          -- The physical WAL has its rows so far, and the publication sees to the rest.
          IF tg_tag IN ('CREATE TABLE AS', 'SELECT INTO') THEN
            _filled := _named;
          ELSIF current_setting('{name}.rewritten', true) = _named[1]::text THEN
            _filled := (SELECT array_agg(oid) FROM pg_class c WHERE oid = _named[1] AND {published_as} = 0);
          END IF;
          _described._unprepared := coalesce(_filled, _described._unprepared);
        END IF;
        EXIT WHEN _round = 2 OR _described._unprepared IS NULL;
        -- A drop publishes nothing: it may be a second Tidemark that lets go of the table for SET UNLOGGED.
        PERFORM {name}.prepare(
          id,
          _installed AND tg_event <> 'sql_drop'
            AND CASE WHEN id = ANY (_filled) THEN true WHEN id = ANY (_exclusive) THEN pg_relation_size(id) = 0 ELSE false END,
          false)
        FROM unnest(_described._unprepared) id;
      END LOOP;
      IF _installed AND tg_event <> 'sql_drop'
          AND (tg_tag IN ('CREATE TABLE AS', 'SELECT INTO') OR current_setting('{name}.rewritten', true) <> '') THEN
        PERFORM {name}.note_lost_rows(oid) FROM pg_class c
        WHERE oid = ANY (CASE tg_tag
            WHEN 'CREATE TABLE AS' THEN _named WHEN 'SELECT INTO' THEN _named
            ELSE string_to_array(current_setting('{name}.rewritten', true), ',')::oid[] END)
          AND CASE WHEN oid = ANY (_exclusive) THEN {kind} = 'TABLE' AND pg_relation_size(oid) > 0 END
        LIMIT 1;
        PERFORM set_config('{name}.rewritten', '', true);
      END IF;
      _relations := _described._relations;
      _roots := _described._roots;
      _types := _types || _described._row_types;
    END IF;
    IF _outlined IS NOT NULL THEN
      SELECT json_agg(state) INTO _relations
      FROM (SELECT json_array_elements(_relations) UNION ALL SELECT {name}.outline(_outlined)) states(state);
    END IF;
    IF _types <> '{}' THEN
      -- A multirange is made by its range's statement.
      _types := _types || ARRAY(SELECT rngtypid FROM pg_range WHERE rngmultitypid = ANY (_types));
    END IF;
    IF _roots || _types <> '{}' THEN
      _described_types := {name}.describe_types(_roots || _types);
    END IF;
  EXCEPTION WHEN OTHERS THEN
    -- The command may be a rename, and readers must find the closed table under its new name.
    SELECT json_agg(
        json_build_object(
          'id', id::int4, 'kind', 'INVISIBLE', 'schema_id', own.relnamespace::int4, 'name', own.relname,
          'parents', ARRAY(SELECT inhparent::int4 FROM pg_inherits WHERE inhrelid = id),
          'flags', CASE WHEN own.relname IS NOT NULL THEN ARRAY['OWN_CLASS'] END))
    INTO _relations
    FROM unnest(_examined) id
    LEFT JOIN LATERAL (
      SELECT relname, relnamespace FROM pg_class c
      WHERE c.oid = id AND id = ANY (_exclusive) AND {is_own_row} AND {has_latest_name}
        AND {name}.is_selected(c.oid) LIMIT 1) own ON true;
    _described_types := NULL;
  END;

  IF NOT _installed THEN
    RETURN;
  ELSIF current_setting('{name}.last_cutoff', true) <> '' AND current_setting('{name}.lost_tables', true) <> '' THEN
    PERFORM {name}.require_whole_cutoff(current_setting('{name}.last_cutoff'));
  END IF;
  IF _publication THEN
    IF (SELECT count(*) FROM pg_publication WHERE {is_sound_publication}) <> {publications}
        AND EXISTS (SELECT FROM pg_namespace WHERE nspname = '{name}') THEN
      PERFORM {name}.announce(
        'Obstacle', json_build_object('detail', format('The source ran %s on Tidemark''s own publication.', tg_tag)));
    END IF;
  END IF;
  IF _relations IS NOT NULL OR _types || _schemas || _dropped || _dropped_types || _dropped_schemas <> '{}' THEN
    PERFORM {name}.write_message(
      _savepoint, 'Ddl',
      json_strip_nulls(
        json_build_object(
          'origin', 'TRIGGER', 'command', tg_tag, 'snapshot', {snapshot}, 'relations', _relations,
          'types', _described_types, 'accepted', {name}.accepted(),
          'altered_types', nullif(array_remove(_types, NULL), '{}')::int4[],
          'schemas', (
            SELECT json_object_agg(id::int4, (parse_ident(id::regnamespace::text))[1]) FROM unnest(_schemas) id),
          'dropped', _dropped::int4[], 'dropped_types', _dropped_types::int4[],
          'dropped_schemas', _dropped_schemas::int4[])));
  END IF;
END
