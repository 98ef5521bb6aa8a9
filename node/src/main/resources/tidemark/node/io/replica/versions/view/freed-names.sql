-- Called in the view that holds the name of a table which was dropped or renamed at "since"; see FreedNames.
CREATE FUNCTION tidemark_data.exists_until(name text, since int8) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF tidemark.guard() AND tidemark.lsn() >= since THEN
    RAISE 'relation "%" does not exist', name USING ERRCODE = '42P01';
  END IF;
  RETURN true;
END $$;
GRANT EXECUTE ON FUNCTION tidemark_data.exists_until TO PUBLIC;

-- Anyone's view can depend on that function, and have any comment. Neither may make publishing fail.
CREATE VIEW tidemark_data.freed_names AS
SELECT v.oid AS view, nspname::text, relname::text,
  substring(obj_description(v.oid, 'pg_class') FROM '^The table lost this name at ([0-9]{1,19})$')::numeric AS since
FROM pg_depend JOIN pg_rewrite r ON r.oid = objid JOIN pg_class v ON v.oid = ev_class
JOIN pg_namespace n ON n.oid = relnamespace
WHERE (classid, refclassid) = ('pg_rewrite'::regclass, 'pg_proc'::regclass)
  AND refobjid = to_regproc('tidemark_data.exists_until') AND nspname <> 'tidemark_retired_views'
  AND tidemark.is_replicated_view(v.oid) AND v.oid NOT IN (SELECT cover FROM tidemark_data.covers);

-- Such a view goes in the transaction that publishes its LSN. Nothing may hold that up: a view that is locked, or that
-- cannot be dropped, stays until a later one.
CREATE FUNCTION tidemark_data.release_names(lsn int8) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  due record;
BEGIN
  PERFORM set_config('tidemark.released_names', concat(pg_current_xact_id_if_assigned(), ' ', lsn), true); -- For follow().
  PERFORM tidemark_data.lift_covers(lsn);
  FOR due IN SELECT view, format('%I.%I', nspname, relname) AS name FROM tidemark_data.freed_names WHERE since <= lsn
    -- A drop takes four locks.
    LIMIT current_setting('max_locks_per_transaction')::int8 * current_setting('max_connections')::int8 / 12
  LOOP
    BEGIN
      EXECUTE format('LOCK %s NOWAIT', due.name);
      IF to_regclass(due.name) = due.view THEN
        EXECUTE format('DROP VIEW %s', due.name);
      END IF;
    EXCEPTION WHEN OTHERS THEN
      NULL;
    END;
  END LOOP;
END $$;

CREATE FUNCTION tidemark_data.holds_names() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM pg_depend WHERE refclassid = 'pg_proc'::regclass AND refobjid = 'tidemark_data.exists_until'::regproc);
END $$;

CREATE FUNCTION tidemark_data.drop_freed_names() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF tidemark_data.holds_names() THEN
    PERFORM tidemark_data.release_names(new.lsn);
  END IF;
  RETURN NULL;
END $$;
CREATE TRIGGER drop_freed_names AFTER UPDATE ON tidemark.consistent FOR EACH ROW WHEN (new.lsn > old.lsn)
  EXECUTE FUNCTION tidemark_data.drop_freed_names();
