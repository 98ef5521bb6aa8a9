-- Takes what is wanted, and goes over all that is due at an LSN.

-- Takes WantedObjects, and the keys of those that are gone.
CREATE FUNCTION tidemark_data.want(objects jsonb, gone jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE tidemark_data.followed f SET wanted = NULL, due_at = 0 FROM jsonb_to_recordset(gone) given(object int4, kind text)
  WHERE (f.object, f.kind) = (given.object, given.kind);
  INSERT INTO tidemark_data.followed AS f (object, kind, wanted, due_at)
  SELECT (each ->> 'object')::int4, each ->> 'kind', each, 0 FROM jsonb_array_elements(objects) each
  ON CONFLICT (object, kind) DO UPDATE SET wanted = excluded.wanted, due_at = 0,
    made = CASE WHEN NOT f.rebinds AND f.kind <> 'TABLE' THEN f.made END
  WHERE f.wanted IS DISTINCT FROM excluded.wanted;
  DELETE FROM tidemark_data.expected e USING jsonb_to_recordset(objects) given(object int4, kind text)
  WHERE (e.object, e.kind) = (given.object, given.kind);
END $$;

-- Finds what schema changes have left on a former view or a retired type, and frees the names of what has been renamed.
CREATE FUNCTION tidemark_data.begin_following() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  stale record;
BEGIN
  FOR stale IN
    SELECT DISTINCT dependent.*
    FROM pg_namespace n,
      LATERAL (
        SELECT CASE classid WHEN 'pg_type'::regclass THEN 'TYPE' ELSE 'VIEW' END, objid FROM pg_depend
        WHERE refclassid = 'pg_namespace'::regclass AND refobjid = n.oid
          AND classid = CASE nspname WHEN 'tidemark_retired_views' THEN 'pg_class' ELSE 'pg_type' END::regclass
        OFFSET 0) retired(kind, id),
      tidemark_data.followed_users_of(retired.kind, id) dependent
    WHERE nspname > 'tidemark_retired_' AND nspname < 'tidemark_retired`'
  LOOP
    UPDATE tidemark_data.followed SET due_at = 0, rebinds = true WHERE (object, kind) = (stale.object, stale.kind);
  END LOOP;
  -- No table needs these any longer.
  UPDATE tidemark_data.followed SET due_at = 0
  WHERE kind = 'TYPE' AND CASE WHEN type IS NULL AND problem IS NULL THEN tidemark_data.holder_of(wanted) IS NULL END;
  PERFORM tidemark_data.move_aside(kind, tidemark_data.present(f)) FROM tidemark_data.followed f
  WHERE due_at = 0 AND kind || '' IN ('VIEW', 'ROUTINE', 'TYPE') AND made_name <> wanted ->> 'name'
    AND tidemark_data.present(f) IS NOT NULL;
END $$;

-- What has lacked an object of one of these names becomes due, and so does a schema that has been made for it.
CREATE FUNCTION tidemark_data.note_made(made_names text[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE tidemark_data.followed SET due_at = 0
  WHERE problem IS NOT NULL AND due_at IS NULL
    AND EXISTS (SELECT FROM unnest(made_names) name WHERE name <> wanted ->> 'name' AND wanted -> 'mentions' ? name);
  UPDATE tidemark_data.followed SET due_at = 0
  WHERE kind = 'SCHEMA' AND wanted ->> 'name' = ANY (ARRAY(SELECT DISTINCT quote_ident((parse_ident(unnest(made_names)))[1])))
    AND made IS DISTINCT FROM to_regnamespace(wanted ->> 'name')::oid::text;
END $$;

-- Makes all that is due at the LSN. Returns false if it has to go on in another transaction, after locking so many
-- views. Definitions name each other in any order, so it goes over them for as long as one more succeeds.
CREATE FUNCTION tidemark_data.follow(lsn int8, most int) RETURNS bool LANGUAGE plpgsql
  SET check_function_bodies = off SET plan_cache_mode = force_generic_plan SET enable_seqscan = off AS $$
DECLARE
  due record;
  f tidemark_data.followed;
  made_names text[];
  is_last_try bool := false;
  is_ahead bool;
  was_due bool;
  has_new_roles bool;
  given_up text[] := ARRAY[]::text[];
BEGIN
  -- One call takes a transaction's whole share of the lock table, and publishing may have made it.
  PERFORM tidemark_data.release_names(lsn)
  WHERE tidemark_data.holds_names()
    AND current_setting('tidemark.released_names', true) IS DISTINCT FROM concat(pg_current_xact_id_if_assigned(), ' ', lsn);
  UPDATE tidemark_data.role_set SET state = 'due' WHERE state = 'stored';
  has_new_roles := FOUND;
  IF has_new_roles THEN
    UPDATE tidemark_data.followed SET due_at = 0 WHERE kind = 'SETTINGS';
  END IF;
  PERFORM tidemark_data.find_extra_memberships() FROM tidemark_data.followed WHERE kind = 'SETTINGS' AND due_at IS NOT NULL;
  PERFORM tidemark_data.reconsider(false) WHERE has_new_roles;
  PERFORM tidemark_data.close_opened() WHERE EXISTS (TABLE tidemark_data.opened);
  DELETE FROM tidemark_data.expected e WHERE e.lsn <= follow.lsn;
  PERFORM tidemark_data.find_catalog_readers()
  WHERE EXISTS (SELECT FROM tidemark_data.followed WHERE due_at = 0 AND kind || '' IN ('VIEW', 'ROUTINE')
    AND (wanted -> 'traits' ? 'CATALOGS' OR EXISTS (SELECT FROM tidemark_data.catalog_reader)));
  PERFORM tidemark_data.settle_contested_names();
  PERFORM tidemark_data.begin_following();
  LOOP
    made_names := NULL;
    FOR due IN
      SELECT object, kind FROM tidemark_data.followed WHERE due_at <= lsn AND kind || object <> ALL (given_up)
      ORDER BY wanted IS NOT NULL, kind <> 'SCHEMA', kind <> 'SEQUENCE', kind <> 'TABLE', made IS NULL,
        array_position(ARRAY['SETTINGS', 'EXTENSION', 'PREREQUISITE', 'TYPE', 'CHECK', 'CAST', 'OPERATOR', 'ROUTINE'], kind), object::oid
    LOOP
      IF most <= 0 THEN
        RETURN false;
      END IF;
      SELECT * INTO f FROM tidemark_data.followed WHERE (object, kind) = (due.object, due.kind);
      BEGIN
        IF f.kind = 'TABLE' AND (f.wanted IS NOT NULL OR tidemark_data.has_view(f)) THEN
          CONTINUE WHEN NOT tidemark_data.follow_table(f, lsn, is_last_try);
        ELSIF f.kind = 'SEQUENCE' THEN
          PERFORM tidemark_data.follow_sequence(f);
        ELSIF f.wanted IS NULL THEN
          PERFORM tidemark_data.follow_drop(f);
        ELSIF f.kind = 'SCHEMA' THEN
          PERFORM tidemark_data.follow_schema(f);
        ELSIF tidemark_data.is_hook(f.kind) THEN
          PERFORM tidemark_data.follow_hook(f);
        ELSIF f.kind = 'PREREQUISITE' THEN
          PERFORM tidemark_data.follow_prerequisite(f);
        ELSIF f.kind = 'SETTINGS' THEN
          PERFORM tidemark_data.follow_settings(f);
        ELSIF f.kind = 'REVOCATION' THEN
          PERFORM tidemark_data.follow_revocation(f);
        ELSIF f.kind = 'EXTENSION' THEN
          PERFORM tidemark_data.follow_extension(f);
        ELSE
          PERFORM tidemark_data.follow_definition(f, lsn);
        END IF;
        most := most - (f.kind IN ('VIEW', 'TYPE', 'ROUTINE') OR f.limits IS NOT NULL OR f.wanted ? 'parts' IS TRUE)::int;
        -- Only a site of real tables is told of parts and sequences, and has the functions for them (tables/parts.sql).
        IF f.wanted ? 'parts' THEN
          CONTINUE WHEN NOT tidemark_data.declare_parts(f.object, f.kind, is_last_try);
        END IF;
        IF (SELECT problem IS NOT NULL FROM tidemark_data.followed WHERE (object, kind) = (f.object, f.kind)) THEN
          given_up := given_up || (f.kind || f.object);
        ELSE
          made_names := made_names || CASE WHEN f.kind NOT IN ('CAST', 'OPERATOR', 'PREREQUISITE', 'REVOCATION', 'SETTINGS') THEN f.wanted ->> 'name' END;
        END IF;
      EXCEPTION
        WHEN lock_not_available OR deadlock_detected OR disk_full THEN
          RAISE;
        WHEN OTHERS THEN
          IF f.kind IN ('TABLE', 'SCHEMA') AND SQLSTATE IN ('XX000', '42P06') THEN
            -- A user has changed the same catalog row. No LSN may be published without its revocations.
            RAISE lock_not_available USING MESSAGE = SQLERRM;
          ELSIF f.kind = 'TABLE' AND SQLSTATE = '57000' THEN
            RAISE;
          END IF;
          UPDATE tidemark_data.followed SET problem = left(SQLERRM, 500) WHERE (object, kind) = (f.object, f.kind);
          IF is_last_try THEN
            -- While tables are ahead of the LSN, a name may be missing for just that reason.
            is_ahead := coalesce(
              is_ahead, tidemark_data.holds_names() OR EXISTS (SELECT FROM tidemark_data.followed WHERE due_at > lsn));
            PERFORM tidemark_data.give_up(f)
            WHERE f.kind IN ('VIEW', 'ROUTINE', 'TYPE') AND NOT (is_ahead AND f.rebinds AND f.made IS NOT NULL);
            UPDATE tidemark_data.followed SET due_at = CASE WHEN is_ahead THEN lsn END WHERE (object, kind) = (f.object, f.kind);
            given_up := given_up || (f.kind || f.object);
          END IF;
      END;
    END LOOP;
    was_due := FOUND;
    UPDATE tidemark_data.followed SET due_at = 0
    WHERE tidemark_data.is_hook(kind) AND kind || object <> ALL (given_up) AND substr(made, 33) <> tidemark_data.types_of(wanted)::text;
    EXIT WHEN NOT was_due AND NOT FOUND;
    is_last_try := made_names IS NULL AND NOT FOUND;
    PERFORM tidemark_data.note_made(made_names);
  END LOOP;
  UPDATE tidemark_data.role_set SET state = 'followed' WHERE state = 'due';
  PERFORM tidemark_data.find_former_owners(), tidemark_data.find_unlike_text_search();
  PERFORM tidemark_data.drop_spent();
  RETURN tidemark_data.follow_stubs(most);
END $$;
