-- How a copy gets through being restored from a dump. This comes after all its tables.

-- For each table whose current rows the restore has not loaded, or that had none, its id. That is asked only in a view
-- that has never been refreshed, which has the file that it was created with.
CREATE FUNCTION tidemark_data.empty_after_restore() RETURNS SETOF int4 LANGUAGE plpgsql AS $$
DECLARE
  storage regclass;
  is_empty bool;
BEGIN
  FOR storage IN
    SELECT oid FROM pg_class WHERE relnamespace = 'tidemark_data'::regnamespace AND relkind = 'r' AND relname ~ '^current_'
      AND (SELECT relfilenode = oid FROM pg_class WHERE oid = to_regclass('tidemark_data.restore_has_finished'))
  LOOP
    EXECUTE format('SELECT NOT EXISTS (SELECT FROM %s)', storage) INTO is_empty;
    IF is_empty THEN
      RETURN NEXT substring(storage::text FROM '_(\d+)"?$')::oid::int4;
    END IF;
  END LOOP;
END $$;

-- Fails if the restore has not made all of Tidemark's tables: one that it could not drop has the dump's rows on top of
-- its own, or is newer than the dump. The view below then stays empty, and the copy closed. The restore has made its
-- tables between the collations of schemas.sql and that view's index. OIDs wrap around.
CREATE FUNCTION tidemark_data.restored_all_tables() RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  left_behind regclass;
BEGIN
  SELECT t.oid INTO left_behind
  FROM pg_class finished JOIN pg_index last ON indrelid = finished.oid, pg_collation first, pg_class t
  WHERE finished.oid = to_regclass('tidemark_data.restore_has_finished') AND finished.relfilenode = finished.oid
    AND collname = '_tm_incarnation' AND collnamespace IN ('tidemark'::regnamespace, 'tidemark_data'::regnamespace)
    AND t.relkind = 'r' AND t.relnamespace IN ('tidemark'::regnamespace, 'tidemark_data'::regnamespace)
    AND t.relname <> 'pg_temp_' || finished.oid -- The refresh fills that one.
    AND (t.oid::int8 - first.oid::int8) & 4294967295 > (indexrelid::int8 - first.oid::int8) & 4294967295;
  IF FOUND THEN
    RAISE 'the table % was there before this restore', left_behind USING ERRCODE = '55000',
      DETAIL = 'The database is a mixture of two states, and Tidemark will not open it.',
      HINT = 'Restore into a new, empty database.';
  END IF;
  PERFORM tidemark_data.arm_dump_guard();
  RETURN true;
END $$;

-- A restore fills materialized views last, also a parallel one. Until then, other tables may lack their rows. And a
-- restore that fails to load a table goes on, so those that it has left empty are resynced (see RestoredCopy).
CREATE MATERIALIZED VIEW tidemark_data.restore_has_finished AS
SELECT tidemark_data.restored_all_tables() AS finished, ARRAY(SELECT tidemark_data.empty_after_restore()) AS empty WITH NO DATA;
CREATE UNIQUE INDEX ON tidemark_data.restore_has_finished (finished);
REFRESH MATERIALIZED VIEW tidemark_data.restore_has_finished;

-- A head may log in once a copy has its marker (see SchemaMarker), and would get 42P01 for a view that is yet to be
-- restored. pg_dump puts functions before the markers, and before each function the relations that it depends on.
CREATE FUNCTION tidemark_data.dump_before_markers(relation regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format(
    'CREATE OR REPLACE FUNCTION tidemark_data.%I() RETURNS regclass RETURN %L::regclass',
    (pg_identify_object_as_address('pg_class'::regclass, relation, 0)).object_names[2], relation);
END $$;
SELECT tidemark_data.dump_before_markers(
  unnest('{tidemark.consistent, tidemark.quarantined, tidemark_data.trusted_fence}'::regclass[]
    || '{tidemark_data.fresh_fence, tidemark_data.tag_bounds, tidemark_data.kept, tidemark_data.retiring}'::regclass[]));

-- A restore into a database that has its tables already would add each row once more.
CREATE FUNCTION tidemark_data.refuse_restore() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF current_setting('check_function_bodies') = 'off'
    AND (SELECT relispopulated FROM pg_class WHERE oid = to_regclass('tidemark_data.restore_has_finished')) THEN
    RAISE 'a dump cannot be restored into a database that Tidemark has filled' USING ERRCODE = '55000',
      HINT = 'Stop Tidemark, and restore into a new, empty database.';
  END IF;
  RETURN true;
END $$;

-- Every script of pg_dump and pg_restore begins by emptying the search path and turning off that setting. It can turn
-- off a trigger, but not a check. The planner leaves one alone that is NOT VALID, so no reader calls these functions.
-- Each statement that writes parses the check anew, so it is as short as can be.
CREATE FUNCTION tidemark_data.refuse_restores(VARIADIC tables regclass[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  target regclass;
BEGIN
  FOREACH target IN ARRAY tables LOOP
    EXECUTE format(
      'ALTER TABLE %s DROP CONSTRAINT IF EXISTS _tm_restore, '
      'ADD CONSTRAINT _tm_restore CHECK (current_schema() IS NOT NULL OR tidemark_data.refuse_restore()) NOT VALID',
      target);
  END LOOP;
END $$;
SELECT tidemark_data.refuse_restores(VARIADIC array_agg(oid::regclass)) FROM pg_class
WHERE relnamespace IN ('tidemark'::regnamespace, 'tidemark_data'::regnamespace) AND relkind = 'r';
