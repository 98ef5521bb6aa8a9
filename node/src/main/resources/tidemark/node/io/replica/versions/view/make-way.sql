-- How views and routines get out of the way of a schema change.

-- Null for none, and for the default one on a head, where its name leads to a copy (see unsent-coercions.sql).
CREATE FUNCTION tidemark_data.collate_clause(id oid) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN CASE WHEN id <> 0 AND (id <> 100 OR to_regcollation('pg_catalog."default"')::oid = 100)
    THEN ' COLLATE ' || id::regcollation END;
END $$;

-- A null of a type, as SQL that the planner makes a constant of. A cast would run a domain's checks.
CREATE FUNCTION tidemark_data.null_of(type regtype) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN format(CASE (SELECT typtype FROM pg_type WHERE oid = type) WHEN 'd' THEN '(NULL::%s[])[1]' ELSE 'NULL::%s' END, type);
END $$;

-- The statement that makes a view refuse every reader, and depend on no table. It may have no columns.
CREATE FUNCTION tidemark_data.suspension(view regclass) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (
    SELECT format(
      'CREATE OR REPLACE VIEW %s AS SELECT %s FROM tidemark_data.refusal() AS (%s_tm_none bool)', view,
      string_agg(quote_ident(attname), ', ' ORDER BY attnum),
      string_agg(
        quote_ident(attname) || ' ' || format_type(atttypid, atttypmod)
          || coalesce(tidemark_data.collate_clause(attcollation), '') || ', ',
        ''
        ORDER BY attnum))
    FROM pg_attribute WHERE attrelid = view AND attnum > 0);
END $$;

-- Locks views for a change, and nothing under them, which LOCK would: a reader locks a view before its tables.
-- Readers take several views in any order, so one that holds the next view may be waiting for the last. Under steady
-- reads there always is one. So only the first view is waited for long. If another is not had soon, all are let go, and
-- that one comes first. The last round waits for each, so that its readers can be ended.
CREATE FUNCTION tidemark_data.lock_views(views regclass[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  patience text := current_setting('lock_timeout');
  deadline timestamptz := clock_timestamp() + patience::interval;
  is_last boolean;
  view regclass;
BEGIN
  FOR round IN 1..100 LOOP
    is_last := round = 100 OR clock_timestamp() >= deadline;
    BEGIN
      FOREACH view IN ARRAY views LOOP
        EXECUTE format('ALTER VIEW %s RESET (check_option)', view);
        PERFORM set_config('lock_timeout', (5 * round)::text, true) WHERE view = views[1] AND NOT is_last;
      END LOOP;
      PERFORM set_config('lock_timeout', patience, true);
      RETURN;
    EXCEPTION WHEN lock_not_available THEN
      IF is_last OR view = views[1] THEN
        RAISE;
      END IF;
      views := view || array_remove(views, view);
    END;
  END LOOP;
END $$;

-- Drops a FUNCTION, TYPE or VIEW of Tidemark's, if it exists. Any role can make a view of its own depend on one, by a
-- constant such as '16400'::regproc. It is then retired, and swept once that view is gone.
CREATE FUNCTION tidemark_data.discard(kind text, target text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  catalog regclass := CASE kind WHEN 'FUNCTION' THEN 'pg_proc' WHEN 'TYPE' THEN 'pg_type' ELSE 'pg_class' END;
  object oid := CASE kind
    WHEN 'FUNCTION' THEN to_regproc(target)::oid WHEN 'TYPE' THEN to_regtype(target)::oid ELSE to_regclass(target)::oid END;
  own_type record;
  aside text := format('tidemark_retired_0_%s_%s', object, (random() * 1e15)::int8);
BEGIN
  IF object IS NULL THEN
    RETURN;
  ELSIF kind = 'VIEW' THEN -- A shard's view has a function of the same name; see dump_before_markers().
    PERFORM tidemark_data.discard('FUNCTION', target) WHERE target ~ '^"?tidemark_data"?[.]';
  END IF;
  SELECT oid, typarray, typrelid INTO own_type FROM pg_type WHERE kind <> 'FUNCTION' AND oid = to_regtype(target);
  IF NOT EXISTS (
    SELECT FROM (
        VALUES (catalog, object), ('pg_type', own_type.oid), ('pg_type', own_type.typarray),
          ('pg_class', own_type.typrelid)) own(class, id),
      LATERAL (
        SELECT classid, objid FROM pg_depend WHERE refclassid = class AND refobjid = id AND deptype = 'n' OFFSET 0) d
    WHERE classid <> 'pg_rewrite'::regclass OR (SELECT ev_class FROM pg_rewrite WHERE oid = objid) <> object) THEN
    EXECUTE format('DROP %s %s', kind, target);
    RETURN;
  ELSIF kind = 'VIEW' THEN
    EXECUTE tidemark_data.suspension(object);
  END IF;
  EXECUTE format('CREATE SCHEMA %I', aside);
  PERFORM tidemark.make_schema_private(aside::regnamespace);
  EXECUTE format('ALTER %s %s SET SCHEMA %I', kind, target, aside);
END $$;

-- Changes the types of some columns of a table's storage. PostgreSQL refuses that while a view uses them, as the views
-- of a site that waits do (see ViewDeferral). So those are made again, and cast each column back to the type it had.
-- They go on refusing if the rows were rewritten, which would hide them from older snapshots. They do so too if a
-- cast back could change a value: one from bpchar drops trailing spaces, and one between timestamps uses TimeZone.
CREATE FUNCTION tidemark_data.retype(versions regclass, changes text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  parts oid[] := ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = versions);
  files oid[] := ARRAY(SELECT pg_relation_filenode(unnest(parts)));
  types oid[] := ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = versions AND attnum > 0 ORDER BY attnum);
  view regclass;
  definitions text[] := '{}';
  definition text;
  schemas name[];
BEGIN
  FOR view IN
    SELECT DISTINCT ev_class FROM pg_depend JOIN pg_rewrite r ON r.oid = objid JOIN pg_class v ON v.oid = ev_class
    WHERE (classid, refclassid, refobjid) = ('pg_rewrite'::regclass, 'pg_class'::regclass, versions) AND refobjsubid > 0
      AND (relnamespace = 'tidemark_data'::regnamespace OR tidemark.is_replicated_view(v.oid))
  LOOP
    schemas := schemas || (SELECT nspname FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE pg_class.oid = view);
    definitions := definitions || (
      SELECT format(
        'CREATE OR REPLACE VIEW %s%s AS SELECT %s FROM (%s) kept', view,
        (SELECT ' WITH (' || array_to_string(reloptions, ', ') || ')' FROM pg_class WHERE oid = view),
        string_agg(
          format(
            '%1$I::%2$s%3$s AS %1$I', attname, format_type(atttypid, atttypmod),
            tidemark_data.collate_clause(attcollation)),
          ', '
          ORDER BY attnum),
        rtrim(pg_get_viewdef(view), ';'))
      FROM pg_attribute WHERE attrelid = view AND attnum > 0);
    EXECUTE tidemark_data.suspension(view);
  END LOOP;
  EXECUTE format('ALTER TABLE %s %s', versions, changes);
  IF files = ARRAY(SELECT pg_relation_filenode(unnest(parts))) AND NOT EXISTS (
      SELECT FROM pg_attribute
      WHERE attrelid = versions AND atttypid <> types[attnum]
        AND NOT ARRAY[atttypid, types[attnum]] <@ ARRAY['text'::regtype, 'varchar'::regtype]::oid[]) THEN
    FOREACH definition IN ARRAY definitions LOOP
      BEGIN
        PERFORM tidemark_data.hold_schemas(schemas);
        EXECUTE definition;
        PERFORM tidemark_data.require_same_schemas(schemas);
      EXCEPTION WHEN syntax_error_or_access_rule_violation THEN
        NULL; -- There is no cast back, or the schema has been renamed.
      END;
    END LOOP;
  END IF;
END $$;
