-- Puts a notice into the log, inside the transaction of any lasting DDL. The drop and rewrite events
-- only leave words for the command's end, in a setting whose name is secret so that no one can forge them.
-- It must never make the DDL fail: on any error it has the tables concerned copied again.
#variable_conflict use_column
DECLARE
  _notes text := {name}.notes();
  _noted text := coalesce(current_setting(_notes, true), '');
  _context text;
  _examined oid[];
  _types oid[];
  _lasting boolean;
BEGIN
  IF _noted = 'busy' THEN
    RETURN;
  ELSIF tg_event = 'table_rewrite' THEN
    -- Reason 2 is a new default and 4 a new type. Only the command's text tells a cast from USING, so
    -- text that cannot be seen counts as USING.
    GET DIAGNOSTICS _context = PG_CONTEXT;
    _context := coalesce(substring(_context FROM '\n(.*)'), 'SQL statement ' || current_query());
    PERFORM set_config(_notes, format('%s %s:%s', _noted,
      CASE WHEN pg_event_trigger_table_rewrite_reason() & 2 <> 0 OR pg_event_trigger_table_rewrite_reason() & 4 <> 0
             AND (_context ~* '\musing\M' OR _context !~* '^SQL statement .*alter\s+table') THEN 'COMPUTED' ELSE 'CAST' END,
      pg_event_trigger_table_rewrite_oid()), true);
    RETURN;
  ELSIF tg_event = 'sql_drop' THEN
    PERFORM set_config(_notes, concat(_noted, string_agg(CASE
      WHEN object_type = 'index' AND (original OR normal) THEN ' locked'
      WHEN object_type IN ('table', 'table column', 'composite type column') THEN ' relation:' || objid
      WHEN classid IN ('pg_type'::regclass, 'pg_collation'::regclass) THEN ' type:' || objid
      WHEN object_type = 'schema' THEN ' dropped-schema:' || objid
      WHEN tg_tag ~ 'PUBLICATION' AND object_identity ~ '{name}$' THEN ' publication'
      ELSE ' other' END, '')), true)
    FROM pg_event_trigger_dropped_objects() WHERE NOT is_temporary;
    RETURN;
  ELSIF tg_tag = 'ALTER TABLE' THEN
    -- From unpublish.sql. Kept apart until now, since a second Tidemark's ALTER PUBLICATION may come between.
    _noted := concat(_noted, current_setting(_notes || '_out', true));
    PERFORM set_config(_notes || '_out', '', true);
  END IF;

  WITH commands AS (
    SELECT * FROM pg_event_trigger_ddl_commands() WHERE coalesce(schema_name, '') NOT IN ('pg_temp', '{name}')
  ), shaping AS (
    SELECT * FROM commands WHERE command_tag NOT IN ('COMMENT', 'SECURITY LABEL', 'REINDEX')
  ), schemas AS (
    SELECT objid AS oid FROM shaping WHERE command_tag = 'ALTER SCHEMA'
  ), named(oid) AS (
    SELECT coalesce((SELECT indrelid FROM pg_index WHERE indexrelid = objid), objid) FROM shaping WHERE classid = 'pg_class'::regclass
    UNION SELECT found[1]::oid FROM regexp_matches(_noted, ' (?:relation|CAST|COMPUTED):(\d+)', 'g') found
    UNION SELECT oid FROM pg_class WHERE EXISTS (TABLE schemas) AND relnamespace IN (TABLE schemas) AND relkind IN ('r', 'p')
  ), reached(oid) AS (
    -- A command does not say which partitions or typed tables it went through, or whose index it dropped. Its locks do.
    SELECT oid FROM named
    UNION
    SELECT relation FROM pg_locks JOIN pg_class c ON c.oid = relation AND relkind IN ('r', 'p', 'f')
    WHERE pid = pg_backend_pid() AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock', 'SIReadLock')
      AND (_noted ~ ' locked' OR EXISTS (SELECT FROM named JOIN pg_class USING (oid) WHERE relhassubclass OR relkind IN ('p', 'c')))
  )
  SELECT ARRAY(SELECT oid FROM reached LEFT JOIN pg_class USING (oid)
               WHERE coalesce(relkind IN ('r', 'p', 'f') AND relpersistence <> 't', true)),
         ARRAY(SELECT objid FROM shaping WHERE classid IN ('pg_type'::regclass, 'pg_collation'::regclass) AND command_tag ~ '^ALTER'
               UNION SELECT reltype FROM named JOIN pg_class USING (oid) WHERE relkind = 'c' AND tg_tag !~ '^CREATE'
               UNION SELECT y.oid FROM reached JOIN pg_type y ON y.oid = (SELECT reltype FROM pg_class WHERE oid = reached.oid)
                     WHERE EXISTS (SELECT FROM pg_depend WHERE refclassid = y.tableoid AND refobjid IN (y.oid, y.typarray) AND deptype = 'n')
               UNION SELECT oid FROM pg_collation WHERE EXISTS (TABLE schemas) AND collnamespace IN (TABLE schemas)
               UNION SELECT oid FROM pg_type WHERE EXISTS (TABLE schemas) AND typnamespace IN (TABLE schemas)
               UNION SELECT d.objid FROM shaping s JOIN pg_depend d ON (refclassid, refobjid) = (s.classid, s.objid)
                     WHERE command_tag = 'ALTER EXTENSION' AND d.classid = 'pg_type'::regclass AND deptype = 'e'),
         _noted ~ ' [a-z]' OR EXISTS (SELECT FROM commands WHERE command_tag <> 'REFRESH MATERIALIZED VIEW'),
         _noted || coalesce((SELECT ' publication' FROM shaping WHERE object_type ~ '^publication' AND object_identity ~ '{name}$' LIMIT 1), '')
                || coalesce((SELECT string_agg(' schema:' || objid, '') FROM shaping WHERE object_type = 'schema'), '')
  INTO _examined, _types, _lasting, _noted;
  -- A multirange is made by its range's statement.
  _types := _types || ARRAY(SELECT rngtypid FROM pg_range WHERE rngmultitypid = ANY (_types));
  IF cardinality(_examined || _types) > 0 AND NOT EXISTS (SELECT FROM pg_namespace WHERE nspname = '{name}') THEN
    RAISE SQLSTATE 'TM003';
  END IF;

  BEGIN
    IF _noted ~ ' publication' OR tg_tag = 'ALTER PUBLICATION' AND NOT EXISTS (SELECT FROM pg_publication WHERE pubname = '{name}') THEN
      PERFORM {name}.announce('Obstacle', json_build_object('detail', format('The source ran %s on Tidemark''s own publication.', tg_tag)));
    ELSIF _lasting THEN
      PERFORM {name}.report(tg_tag, _examined, _types, _noted, '{}');
    END IF;
  EXCEPTION WHEN OTHERS THEN
    PERFORM {name}.announce('Close', json_build_object('cause', 'UNSEEN_DDL', 'detail', '', 'tables', _examined::int4[]));
    -- They may have been left without a replica identity, and could then not be updated.
    PERFORM set_config(_notes, 'busy', true);
    FOR _context IN SELECT prrelid::regclass FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid
                    WHERE pubname = '{name}' AND prrelid = ANY (_examined) LOOP
      EXECUTE 'ALTER PUBLICATION {name} DROP TABLE ONLY ' || _context;
    END LOOP;
  END;
  PERFORM set_config(_notes, '', true);
EXCEPTION WHEN SQLSTATE 'TM003' THEN
  -- The one failure that we cause. Such a snapshot cannot see the publication, so its DDL would be misjudged.
  RAISE 'could not serialize access: this transaction began before Tidemark was installed' USING ERRCODE = '40001';
WHEN OTHERS THEN
  PERFORM {name}.announce('Obstacle', json_build_object('detail', format('Tidemark''s event trigger failed in %s: %s.', tg_tag, SQLERRM)));
END
