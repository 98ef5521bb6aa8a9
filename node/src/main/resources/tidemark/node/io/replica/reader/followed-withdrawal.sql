-- How the source's objects are taken away from readers, or make way for others.

-- Locks a view for a change, unless a reader keeps it. A materialized one cannot be changed in place.
CREATE FUNCTION tidemark_data.try_lock(view regclass) RETURNS bool LANGUAGE plpgsql SET lock_timeout = '5ms' AS $$
BEGIN
  EXECUTE format('ALTER VIEW %s RESET (check_option)', view);
  RETURN true;
EXCEPTION WHEN lock_not_available OR wrong_object_type THEN
  RETURN false;
END $$;

-- Renames a view without its lock, so that its readers neither wait nor are waited for. That takes a superuser.
CREATE FUNCTION tidemark_data.move_aside(kind text, id oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  aside name := '_tm_replaced_' || replace(gen_random_uuid()::text, '-', '');
  renamed oid;
BEGIN
  IF kind = 'VIEW' AND current_setting('is_superuser')::bool THEN
    UPDATE pg_class SET relname = aside WHERE oid = id RETURNING reltype INTO renamed;
    UPDATE pg_type SET typname = aside WHERE oid = renamed RETURNING typarray INTO renamed;
    UPDATE pg_type SET typname = '_' || aside WHERE oid = renamed;
  ELSE
    EXECUTE format('ALTER %s RENAME TO %I', tidemark_data.target(kind, id), aside);
  END IF;
END $$;

-- Leaves an object to the statements that have found it already. For those it keeps its grants, so a view or routine goes
-- to a schema that no reader can name.
CREATE FUNCTION tidemark_data.spend(kind text, id oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  closed oid := 'tidemark_data'::regnamespace;
  types oid[];
BEGIN
  PERFORM tidemark_data.move_aside(kind, id);
  INSERT INTO tidemark_data.spent
  VALUES (CASE kind WHEN 'VIEW' THEN id END, CASE kind WHEN 'ROUTINE' THEN id END, CASE kind WHEN 'TYPE' THEN id END);
  IF kind = 'ROUTINE' THEN
    EXECUTE format('ALTER %s SET SCHEMA tidemark_data', tidemark_data.target(kind, id));
  ELSIF kind = 'VIEW' THEN
    UPDATE pg_class SET relnamespace = closed WHERE oid = id
    RETURNING (SELECT ARRAY[y.oid, typarray] FROM pg_type y WHERE y.oid = reltype) INTO types;
    UPDATE pg_type SET typnamespace = closed WHERE oid = ANY (types);
    UPDATE pg_depend SET refobjid = closed WHERE (classid, objid, refclassid) = ('pg_class'::regclass, id, 'pg_namespace'::regclass);
  END IF;
END $$;

-- Whether anything uses an object that is neither the source's nor spent.
CREATE FUNCTION tidemark_data.is_built_on(word text, id oid) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM tidemark_data.users_of(word, id) dependent
    WHERE NOT EXISTS (SELECT FROM tidemark_data.followed WHERE relation = dependent OR routine = dependent OR type = dependent)
      AND NOT EXISTS (SELECT FROM tidemark_data.owners_view WHERE view = dependent OR filter = dependent)
      AND NOT EXISTS (SELECT FROM tidemark_data.spent WHERE dependent IN (relation::oid, routine::oid, type::oid)));
END $$;

-- Drops the spent objects that nothing uses. It does not ask for a relation that another session has locked: the caller may
-- hold a view that this session waits for, and even the shortest wait would then be a deadlock, which ends the reader.
CREATE FUNCTION tidemark_data.drop_spent() RETURNS void LANGUAGE plpgsql SET lock_timeout = '1ms' AS $$
DECLARE
  due record;
  locked oid[];
  looked_at timestamptz := '-infinity';
  dropped int := 0;
  before int;
BEGIN
  LOOP
    before := dropped;
    FOR due IN
      SELECT ctid, coalesce(relation::oid, routine::oid, type::oid) AS id,
        CASE WHEN relation IS NOT NULL THEN 'VIEW' WHEN routine IS NOT NULL THEN 'ROUTINE' ELSE 'TYPE' END AS kind
      FROM tidemark_data.spent
    LOOP
      IF EXISTS (SELECT FROM tidemark_data.users_of(due.kind, due.id)) THEN
        -- A transaction that had found it has built on it since, and no later REVOKE would reach that.
        PERFORM tidemark_data.set_grants(due.kind, due.id, '[]')
        WHERE CASE WHEN tidemark_data.target(due.kind, due.id) ~ '^\w+ tidemark_data[.]_tm_replaced_'
          THEN tidemark_data.is_built_on(due.kind, due.id) END;
        CONTINUE;
      END IF;
      -- Whoever locks it after a look is a whole deadlock_timeout away from its check, so a recent look will do.
      IF due.kind = 'VIEW' AND clock_timestamp() > looked_at + interval '100ms' THEN
        locked := ARRAY(
          SELECT DISTINCT relation FROM pg_locks
          WHERE relation IS NOT NULL AND pid IS DISTINCT FROM pg_backend_pid()
            AND database = (SELECT oid FROM pg_database WHERE datname = current_database()));
        looked_at := clock_timestamp();
      END IF;
      CONTINUE WHEN due.kind = 'VIEW' AND due.id = ANY (locked);
      IF tidemark_data.target(due.kind, due.id) <> due.kind || ' ' || due.id THEN
        BEGIN
          PERFORM tidemark_data.drop_hook(due.id) WHERE due.kind = 'ROUTINE';
          EXECUTE 'DROP ' || coalesce(
            (SELECT CASE relkind WHEN 'f' THEN 'FOREIGN TABLE ' WHEN 'p' THEN 'TABLE ' END || oid::regclass
             FROM pg_class WHERE oid = due.id AND due.kind = 'VIEW'), -- See spend_table().
            tidemark_data.target(due.kind, due.id));
        EXCEPTION WHEN OTHERS THEN
          CONTINUE;
        END;
      END IF;
      DELETE FROM tidemark_data.spent WHERE ctid = due.ctid;
      DELETE FROM tidemark.replaced_views WHERE view = due.id;
      dropped := dropped + 1;
      IF dropped = 100 THEN
        RETURN; -- Each takes several locks.
      END IF;
    END LOOP;
    EXIT WHEN dropped = before;
  END LOOP;
END $$;

-- Points a view's former ones at their successor, or at nothing. Returns those that are still used.
CREATE FUNCTION tidemark_data.lead_formers(formers regclass[], name text, successor regclass) RETURNS regclass[]
  LANGUAGE plpgsql AS $$
DECLARE
  former regclass;
  kept regclass[];
BEGIN
  FOR former IN SELECT oid FROM pg_class WHERE oid = ANY (formers) LOOP
    EXECUTE tidemark_data.former_definition(
      former, name, 0, successor,
      ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = former AND attnum > 0 ORDER BY attnum));
    kept := kept || former;
  END LOOP;
  RETURN kept;
END $$;

-- Takes an object away, and all of the source's that use it, which are then due to be made again. What the replica's
-- users have built on it stays, and so does what a reader is reading.
CREATE FUNCTION tidemark_data.withdraw(source_oid int4, word text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  f tidemark_data.followed := (SELECT each FROM tidemark_data.followed each WHERE (object, kind) = (source_oid, word));
  id oid := tidemark_data.present(f);
BEGIN
  IF word = 'TABLE' THEN
    PERFORM tidemark_data.set_filter(f.routine, f.limits, NULL, NULL);
    UPDATE tidemark_data.followed SET made = NULL, due_at = 0 WHERE (object, kind) = (source_oid, word);
    RETURN;
  ELSIF tidemark_data.is_hook(word) THEN
    UPDATE tidemark_data.followed SET made = NULL, routine = NULL, due_at = 0 WHERE (object, kind) = (source_oid, word);
    PERFORM tidemark_data.withdraw(object, kind) FROM tidemark_data.followed_users_of('ROUTINE', id);
    PERFORM tidemark_data.detach_hook(f);
    INSERT INTO tidemark_data.spent (routine) SELECT id WHERE id IS NOT NULL;
    RETURN;
  END IF;
  UPDATE tidemark_data.followed
  SET made = NULL, relation = NULL, routine = NULL, type = NULL, due_at = 0, granted = '[]', adopted = NULL,
    own_grants = own_grants || tidemark_data.grants_except(tidemark_data.grants_on(word, id), granted)
  WHERE (object, kind) = (source_oid, word);
  IF id IS NULL THEN
    RETURN;
  END IF;
  PERFORM tidemark_data.spend_owners_views(source_oid) WHERE word = 'VIEW';
  PERFORM tidemark_data.withdraw(object, kind) FROM tidemark_data.followed_users_of(word, id);
  IF NOT EXISTS (
      SELECT tidemark_data.users_of(word, id)
      EXCEPT SELECT coalesce(relation::oid, routine::oid, type::oid) FROM tidemark_data.spent) THEN
    PERFORM tidemark_data.spend(word, id);
    INSERT INTO tidemark.replaced_views SELECT id, 0 WHERE word = 'VIEW';
  ELSIF word = 'VIEW' AND (SELECT relkind FROM pg_class WHERE oid = id) = 'm' THEN
    EXECUTE format('ALTER MATERIALIZED VIEW %1$s OWNER TO CURRENT_USER; REFRESH MATERIALIZED VIEW %1$s WITH NO DATA', f.relation);
    PERFORM tidemark_data.spend(word, id);
  ELSIF word = 'VIEW' THEN
    EXECUTE format('ALTER VIEW %1$s OWNER TO CURRENT_USER; ALTER VIEW %1$s RENAME TO former_%2$s', f.relation, id);
    EXECUTE format('ALTER VIEW %s SET SCHEMA tidemark_retired_views', f.relation);
    EXECUTE format(
      'COMMENT ON VIEW %s IS %L', f.relation,
      jsonb_build_object('relation', source_oid, 'name', f.made_name, 'columns', '[]'::jsonb));
    UPDATE tidemark_data.followed SET formers = tidemark_data.lead_formers(formers || f.relation, made_name, NULL)
    WHERE (object, kind) = (source_oid, word);
  ELSE
    PERFORM tidemark_data.move_aside(word, id);
    -- In a promotion, users' objects go on with it until a step leads them to its successor.
    IF word = 'ROUTINE' THEN
      EXECUTE format('COMMENT ON %s IS %L', tidemark_data.target(word, id), left(f.made, 32));
      UPDATE tidemark_data.followed
      SET former_routines = CASE WHEN to_regclass('tidemark.promotion') IS NOT NULL THEN former_routines || f.routine
        ELSE tidemark_data.lead_former_routines(former_routines || f.routine, made_name, NULL, NULL) END
      WHERE (object, kind) = (source_oid, word);
    END IF;
  END IF;
END $$;

-- For a view, routine or type that cannot be carried. One that a user had made is that user's again.
CREATE FUNCTION tidemark_data.give_up(f tidemark_data.followed) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  id oid := tidemark_data.present(f);
BEGIN
  IF f.adopted IS NULL OR id IS DISTINCT FROM tidemark_data.holder_of(f.wanted)
    OR EXISTS (SELECT FROM tidemark_data.owners_view WHERE serves = f.object) THEN
    PERFORM tidemark_data.withdraw(f.object, f.kind);
    RETURN;
  END IF;
  PERFORM tidemark_data.change_grants(f.kind, id, tidemark_data.grants_except(f.granted, f.adopted), '[]');
  UPDATE tidemark_data.followed SET made = NULL, relation = NULL, routine = NULL, granted = '[]', adopted = NULL
  WHERE (object, kind) = (f.object, f.kind);
END $$;

-- For an object that the source has dropped. A new one of the same name takes its place, with the replica's own grants
-- and all that users have built on it.
CREATE FUNCTION tidemark_data.follow_drop(f tidemark_data.followed) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF f.kind IN ('TABLE', 'SCHEMA') THEN
    PERFORM tidemark_data.change_grants(f.kind, tidemark_data.present(f), f.granted, '[]');
    PERFORM tidemark_data.spend_filter(f.routine);
    PERFORM tidemark_data.note_former_schema(f) WHERE f.kind = 'SCHEMA';
  ELSIF f.kind = 'REVOCATION' THEN
    PERFORM tidemark_data.follow_revocation(f);
  ELSIF f.blocks IS NOT NULL THEN
    PERFORM tidemark_data.note_lack(f, NULL, f.blocks);
  ELSE
    UPDATE tidemark_data.followed
    SET (made_name, relation, routine, granted, own_grants, formers, former_routines)
      = (f.made_name, f.relation, f.routine, f.granted, f.own_grants, f.formers, f.former_routines)
    WHERE kind = f.kind AND wanted ->> 'name' = f.made_name AND made_name IS NULL
      AND (kind = 'VIEW' OR tidemark_data.holder_of(wanted) = f.routine);
    IF FOUND THEN
      PERFORM tidemark_data.spend_owners_views(f.object);
    ELSE
      PERFORM tidemark_data.withdraw(f.object, f.kind);
    END IF;
  END IF;
  DELETE FROM tidemark_data.followed WHERE (object, kind) = (f.object, f.kind);
END $$;
