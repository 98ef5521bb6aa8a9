-- Part of the event trigger. It writes the definitions of the objects that a command has changed into the WAL, as
-- SchemaChange.Redefined, so that they reach the replica with its commit. $1 is the event, $2 the tag. If anything goes
-- wrong it reports that it could not print them, and the command goes on. So only the blocks that catch errors have
-- the short lock timeout.
#variable_conflict use_column
DECLARE
  _snapshot json := {snapshot}; -- All that follows sees at least this.
  _catalogs oid[];    -- With _named, the objects that the command names.
  _named oid[];
  _objects oid[];     -- The schemas, relations, types and routines whose definitions are replaced.
  _with_rest boolean; -- So is all that belongs to no such object.
  _reaches boolean;   -- It may have changed relations that it does not name, and has locked those.
  _grants boolean;    -- It does not say whose privileges it has changed.
  _renames boolean := false;
  _reshapes boolean;  -- It has moved columns, which lists of aliases and constants of row types go by.
  _found oid[];
  _context text;
  -- "oid=version" for what was found by a search, so that a long migration does not print it at every command. Whoever
  -- forges this setting hides only his own changes, and only until the next reading.
  _memory text[] := string_to_array(coalesce(current_setting('{name}.defined', true), ''), ';');
  _entries text[];
  _columns text;
  _batch oid[];
  _batch_size int := 100;
  _body text;
  _query text;
  _text text;
  _printed text[];
  _failed boolean := false;
BEGIN
  BEGIN
    SET LOCAL lock_timeout = '1ms';
    IF $1 = 'sql_drop' THEN
      SELECT array_agg(
          CASE
            WHEN object_type IN ('table constraint', 'trigger', 'policy', 'rule', 'default value') THEN (
              SELECT oid FROM pg_class
              WHERE relname = address_names[2]::name
                AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = address_names[1]::name LIMIT 1)
              LIMIT 1)
            WHEN object_type = 'domain constraint' THEN to_regtype(address_names[1])::oid
            WHEN object_type = 'composite type column' THEN (SELECT reltype FROM pg_class WHERE oid = objid LIMIT 1)
            WHEN classid = ANY ('{pg_class,pg_type,pg_proc,pg_namespace}'::regclass[])
              AND object_type NOT IN ('index', 'toast table') THEN objid END),
        bool_or(classid <> ALL ({owned_catalogs}) AND (original OR normal)),
        bool_or(object_type IN ('index', 'statistics object') AND (original OR normal)), $2 = 'DROP OWNED',
        array_agg(classid) FILTER (WHERE objsubid > 0), array_agg(objid) FILTER (WHERE objsubid > 0)
      INTO _objects, _with_rest, _reaches, _grants, _catalogs, _named
      FROM pg_event_trigger_dropped_objects() WHERE NOT is_temporary;
      _reshapes := _named IS NOT NULL;
      _with_rest := _with_rest OR _grants OR $2 = 'DROP FOREIGN TABLE';
    ELSE
      SELECT array_agg(classid), array_agg(objid),
        bool_or(
          classid <> ALL ({owned_catalogs}) OR object_type = 'foreign table' OR objid IS NULL AND NOT is_grant
            OR is_grant AND object_type NOT IN ('TABLE', 'SEQUENCE', 'FUNCTION', 'PROCEDURE', 'ROUTINE', 'SCHEMA')),
        bool_or(is_grant)
      INTO _catalogs, _named, _with_rest, _grants
      FROM pg_event_trigger_ddl_commands(), LATERAL (SELECT command_tag IN ('GRANT', 'REVOKE')) command(is_grant)
      WHERE schema_name IS DISTINCT FROM 'pg_temp' AND NOT in_extension;
      IF _catalogs IS NULL THEN
        RETURN; -- It is part of an extension's script. The command that runs that is reported.
      END IF;
      _failed := $2 = 'ALTER EXTENSION'; -- It does not say which objects it has taken in or given up.
      _reshapes := $2 = 'ALTER TYPE' AND 'pg_class'::regclass = ANY (_catalogs);
      _grants := _grants OR $2 = 'DROP OWNED';
      SELECT array_agg(owner), bool_or(has_children AND $2 ~ '^(ALTER|CREATE INDEX|CREATE TRIGGER)')
      INTO _objects, _reaches
      FROM unnest(_catalogs, _named) named(catalog, id), LATERAL (SELECT {owner_of} OFFSET 0) found(owner),
        LATERAL (
          SELECT coalesce(
            (SELECT relhassubclass OR relkind = 'p' FROM pg_class WHERE oid = owner LIMIT 1),
            catalog = 'pg_class'::regclass)) facts(has_children);
      IF _reaches AND $2 = 'ALTER TABLE' THEN
        -- A partitioned table that only gains or loses a partition stays as it is. The search finds it otherwise.
        _objects := ARRAY(
          SELECT id FROM unnest(_objects) id
          WHERE (SELECT relkind = 'p' FROM pg_class WHERE oid = id LIMIT 1) IS NOT TRUE);
      END IF;
      IF $2 ^@ 'ALTER' THEN
        GET DIAGNOSTICS _context = PG_CONTEXT;
        _renames := lower(concat(_context, current_query()) COLLATE "C")
          LIKE ANY (ARRAY['%rename%', '%set%schema%', '%sql function "%']);
      END IF;
    END IF;

    IF _memory <> '{}' THEN
      _memory := ARRAY(SELECT entry FROM unnest(_memory) entry WHERE split_part(entry, '=', 1) NOT IN (
        SELECT id::text FROM unnest(_objects) id WHERE id IS NOT NULL));
    END IF;
    IF _reaches THEN
      SELECT array_agg(id) FILTER (WHERE entry NOT IN (SELECT unnest(_memory))), array_agg(entry)
      INTO _found, _entries
      FROM (
          SELECT DISTINCT relation FROM pg_lock_status()
          WHERE pid = pg_backend_pid() AND locktype = 'relation' AND relation >= 16384
            AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock', 'SIReadLock')) locked(id),
        LATERAL (
          SELECT id || '=' || sum(hashtextextended(concat(xmin, ctid) COLLATE "C", 0)), bool_or({is_own_row})
          FROM (
            SELECT xmin, ctid FROM pg_class WHERE oid = id
            UNION ALL SELECT xmin, ctid FROM pg_class WHERE oid = ANY (ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = id))
            UNION ALL SELECT xmin, ctid FROM pg_attribute WHERE attrelid = id AND attnum > 0
            UNION ALL SELECT xmin, ctid FROM pg_attrdef WHERE adrelid = id
            UNION ALL SELECT xmin, ctid FROM pg_index WHERE indrelid = id
            UNION ALL SELECT xmin, ctid FROM pg_constraint WHERE conrelid = id
            UNION ALL SELECT xmin, ctid FROM pg_trigger WHERE tgrelid = id
            UNION ALL SELECT xmin, ctid FROM pg_policy WHERE polrelid = id
            UNION ALL SELECT xmin, ctid FROM pg_rewrite WHERE ev_class = id
            UNION ALL SELECT xmin, ctid FROM pg_statistic_ext WHERE stxrelid = id
            UNION ALL SELECT xmin, ctid FROM pg_inherits WHERE inhrelid = id) parts) version(entry, is_written)
      WHERE (SELECT relkind IN ('r', 'p', 'm') AND relpersistence <> 't' FROM pg_class WHERE oid = id LIMIT 1)
        AND (is_written OR $1 = 'sql_drop');
      _objects := _objects || _found;
      _memory := _entries || ARRAY(SELECT entry FROM unnest(_memory) entry WHERE entry !~ '^\d+=');
    END IF;
    IF _grants THEN
      -- The largest catalog is searched only if the transaction has updated it since it last was.
      _columns := 'acl columns ' || pg_stat_get_xact_tuples_updated('pg_attribute'::regclass);
      SELECT array_agg(id) FILTER (WHERE entry NOT IN (SELECT unnest(_memory))), array_agg(entry)
      INTO _found, _entries
      FROM (
          SELECT oid, ctid::text FROM pg_class WHERE relacl IS NOT NULL AND {is_own_row}
          UNION ALL SELECT oid, ctid::text FROM pg_proc WHERE proacl IS NOT NULL AND {is_own_row}
          UNION ALL SELECT oid, ctid::text FROM pg_type WHERE typacl IS NOT NULL AND {is_own_row}
          UNION ALL SELECT oid, ctid::text FROM pg_namespace WHERE nspacl IS NOT NULL AND {is_own_row}
          UNION ALL SELECT attrelid, sum(hashtextextended(ctid::text COLLATE "C", 0))::text FROM pg_attribute
          WHERE {is_own_row}
            AND (NOT current_setting('track_counts')::bool OR _columns <> ALL (_memory || 'acl columns 0'::text))
          GROUP BY attrelid) written(id, version),
        concat('acl ', id, ' ', version) entry;
      _objects := _objects || _found;
      _memory := ARRAY(SELECT DISTINCT unnest(_memory || _entries || _columns));
    END IF;

    IF _renames OR _reshapes THEN
      -- The definitions that print a name change with it. A schema's name is part of those of all that is in it.
      WITH RECURSIVE renamed(catalog, id) AS (
        SELECT * FROM unnest(_catalogs, _named)
        UNION SELECT 'pg_class'::regclass::oid, id FROM unnest(_objects) id
        UNION
        SELECT part.* FROM renamed,
          LATERAL (
            SELECT classid, objid FROM pg_depend
            WHERE refclassid = catalog AND refobjid = id
              AND (catalog = 'pg_namespace'::regclass OR deptype IN ('i', 'e')
                OR deptype = 'a' AND classid IN ('pg_class'::regclass, 'pg_constraint'::regclass)
                  AND (SELECT relkind IN ('r', 'p') FROM pg_class WHERE oid = objid LIMIT 1) IS NOT TRUE
                -- A constant prints the labels and attributes of all that its type is made of.
                OR catalog = 'pg_type'::regclass
                  AND (classid = 'pg_type'::regclass
                    OR classid = 'pg_class'::regclass AND (SELECT relkind = 'c' FROM pg_class WHERE oid = objid LIMIT 1)))
            UNION ALL
            SELECT 'pg_type'::regclass, reltype FROM pg_class WHERE catalog = 'pg_class'::regclass AND oid = id AND relkind = 'c'
            OFFSET 0) part
      )
      SELECT _objects || array_agg(DISTINCT {owner_of}), _with_rest OR bool_or(catalog <> ALL ({owned_catalogs}))
      INTO _objects, _with_rest
      FROM (
        TABLE renamed
        UNION
        SELECT dependent.* FROM renamed r,
          LATERAL (
            SELECT classid, objid FROM pg_depend
            WHERE refclassid = r.catalog AND refobjid = r.id AND deptype IN ('n', 'a', 'P')
              AND (deptype <> 'a' OR classid <> 'pg_class'::regclass)
              AND (_renames OR classid <> 'pg_constraint'::regclass OR refclassid <> 'pg_class'::regclass)
            OFFSET 0) dependent) named(catalog, id);
    END IF;
    IF _objects IS NOT NULL THEN
      -- A column's sequence and its table are printed together.
      SELECT array_agg(DISTINCT related), _with_rest OR bool_or(is_shipped) INTO _objects, _with_rest
      FROM unnest(_objects) id,
        LATERAL (
          SELECT coalesce(
            (SELECT refobjid FROM pg_depend
             WHERE classid = 'pg_class'::regclass AND objid = id AND refclassid = 'pg_class'::regclass
               AND deptype IN ('a', 'i') AND (SELECT true FROM pg_sequence WHERE seqrelid = id LIMIT 1)
             LIMIT 1),
            id),
            id < 16384 AND id <> 2200
              OR (SELECT true FROM pg_depend
                  WHERE classid = ANY ('{pg_class,pg_type,pg_proc}'::regclass[]::oid[]) AND objid = id AND deptype = 'e'
                  LIMIT 1)
          OFFSET 0) main(main, is_shipped),
        LATERAL (
          SELECT main
          UNION ALL SELECT objid FROM pg_depend
          WHERE refclassid = 'pg_class'::regclass AND refobjid = main AND classid = 'pg_class'::regclass
            AND refobjsubid > 0 AND (SELECT true FROM pg_sequence WHERE seqrelid = objid LIMIT 1)) family(related)
      WHERE id IS NOT NULL;
    END IF;
    PERFORM set_config('{name}.defined', array_to_string(_memory, ';'), true);
    SET LOCAL lock_timeout = '200ms';
  EXCEPTION WHEN OTHERS THEN
    _failed := true;
  END;

  _objects := coalesce(_objects, '{}');
  _with_rest := _with_rest IS TRUE;
  LOOP
    _batch := _objects[1:_batch_size];
    _body := NULL;
    _printed := '{}';
    BEGIN
      IF _batch = '{}' AND NOT _with_rest THEN
        _body := '{}';
      ELSE
        SET LOCAL lock_timeout = '1ms';
        IF _with_rest THEN
          _body := {name}.print_definitions_with_rest(_batch);
        ELSIF $1 = 'sql_drop' AND current_setting('transaction_isolation') = 'read committed' THEN
          SELECT '{}' INTO _body
          WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = ANY (_batch))
            AND NOT EXISTS (SELECT FROM pg_type WHERE oid = ANY (_batch))
            AND NOT EXISTS (SELECT FROM pg_proc WHERE oid = ANY (_batch))
            AND NOT EXISTS (SELECT FROM pg_namespace WHERE oid = ANY (_batch));
        END IF;
        _body := coalesce(_body, {name}.print_plain_tables(_batch), {name}.print_definitions(_batch));
        IF $2 IN ('GRANT', 'REVOKE') THEN
          _body := '{"only_privileges": true, ' || substr(_body, 2);
        END IF;
        IF octet_length(_body) <= {longest_report} THEN
          FOR _query IN SELECT value ->> 'query' FROM json_array_elements(_body::json -> 'statements') LOOP
            CONTINUE WHEN _query IS NULL;
            EXECUTE _query INTO _text;
            _printed := _printed || coalesce(_text, '');
            EXIT WHEN octet_length(array_to_string(_printed, '')) > {longest_report};
          END LOOP;
        END IF;
        RAISE SQLSTATE 'TM000'; -- Releases the locks that printing has taken.
      END IF;
    EXCEPTION
      WHEN SQLSTATE 'TM000' THEN NULL;
      WHEN OTHERS THEN _body := NULL;
    END;
    IF octet_length(_body) + octet_length(array_to_string(_printed, '')) > {longest_report} THEN
      _body := NULL;
    END IF;
    IF _body IS NULL AND cardinality(_batch) > 1 THEN
      _batch_size := greatest(1, cardinality(_batch) / 10); -- One object must not keep the others out.
      CONTINUE;
    END IF;
    -- What has changed between such a snapshot and the installation has no report.
    IF _body <> '{}' AND NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = '{name}_end') THEN
      _body := '{"before_installation": true, ' || substr(_body, 2);
    END IF;
    PERFORM {name}.announce(
      'Redefined',
      json_build_object(
        'snapshot', _snapshot, 'objects', _batch::int4[], 'with_rest', _with_rest, 'renames', _renames,
        'old_snapshot', current_setting('transaction_isolation') IN ('repeatable read', 'serializable'),
        'complete', NOT _failed, 'body', coalesce(_body, ''),
        'printed', CASE WHEN _body IS NULL THEN '{}' ELSE _printed END));
    _objects := _objects[cardinality(_batch) + 1:];
    _with_rest := false;
    EXIT WHEN _objects = '{}';
  END LOOP;
END
