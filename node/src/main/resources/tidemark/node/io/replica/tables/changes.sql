-- The steps of a SchemaScript. Each takes the OID that the relation has on the source.

CREATE FUNCTION tidemark_data.real_relation(source_oid int4) RETURNS regclass LANGUAGE plpgsql STABLE AS $$
DECLARE
  found_relation regclass := (SELECT relation FROM tidemark_data.real_table JOIN pg_class c ON c.oid = relation WHERE id = source_oid);
BEGIN
  IF found_relation IS NULL THEN
    RAISE 'the replica has no table for the OID %', source_oid::oid USING ERRCODE = '42P01';
  END IF;
  RETURN found_relation;
END $$;

-- Runs a script, and returns the OIDs that the given relations have afterwards. Autovacuum gives way to a session that has
-- waited for deadlock_timeout. Our own index builds and vacuums never do, so they are cancelled, and begin again later.
-- The short timeout also makes this the victim of any deadlock with a reader, until ReaderEviction "evicts".
CREATE FUNCTION tidemark_data.change_tables(script text, touched int4[], evicts bool)
  RETURNS TABLE (source_oid int4, replica_oid int4)
  LANGUAGE plpgsql SET lock_timeout = '400ms' SET deadlock_timeout = '10ms' AS $$
BEGIN
  IF evicts THEN
    SET LOCAL deadlock_timeout = '700ms';
    SET LOCAL lock_timeout = '900ms';
  END IF;
  PERFORM FROM tidemark_data.setup FOR NO KEY UPDATE;
  IF cardinality(touched) > 0 THEN
    PERFORM pg_stat_clear_snapshot();
    PERFORM pg_cancel_backend(pid) FROM pg_stat_get_activity(NULL) a
    WHERE CASE WHEN application_name = 'tidemark index' AND state = 'active' AND query ~ ' CONCURRENTLY |^VACUUM '
        AND datid = (tidemark.incarnation())[1] AND pg_get_userbyid(usesysid) = session_user
      THEN EXISTS (SELECT FROM pg_locks l JOIN tidemark_data.real_table t USING (relation) WHERE l.pid = a.pid AND id = ANY (touched)) END;
  END IF;
  EXECUTE script;
  RETURN QUERY SELECT id, relation::oid::int4 FROM tidemark_data.real_table WHERE id = ANY (touched);
END $$;

-- Takes the name from whatever else has it, and runs a statement that gives it to a table.
CREATE FUNCTION tidemark_data.take_name(schema name, name name, statement text) RETURNS regclass LANGUAGE plpgsql AS $$
DECLARE
  qualified text := format('%I.%I', schema, name);
BEGIN
  PERFORM tidemark_data.hold_schemas(ARRAY[schema]);
  IF to_regclass(qualified) IS NOT NULL OR to_regtype(qualified) IS NOT NULL THEN
    PERFORM tidemark_data.yield_name(qualified);
    PERFORM tidemark_data.claim_name(qualified, true);
  END IF;
  EXECUTE statement;
  PERFORM tidemark_data.require_same_schemas(ARRAY[schema]);
  RETURN qualified::regclass;
END $$;

-- An older snapshot is refused the new table by its own name. Through a parent it rightly finds no rows there.
CREATE FUNCTION tidemark_data.create_table(source_oid int4, schema name, name name, statement text) RETURNS void
  LANGUAGE plpgsql AS $$
DECLARE
  created regclass := tidemark_data.take_name(schema, name, statement);
  by_default jsonb;
BEGIN
  -- The replica's default privileges give nothing but SELECT, and nothing on a table that replaces another.
  IF NOT EXISTS (SELECT FROM tidemark_data.followed WHERE (object, kind) = (source_oid, 'TABLE') AND since IS NOT NULL) THEN
    by_default := tidemark_data.grants_on('TABLE', created);
  END IF;
  PERFORM tidemark.make_private(created);
  PERFORM tidemark_data.change_grants('TABLE', created, '[]', by_default) WHERE by_default <> '[]';
  INSERT INTO tidemark_data.real_table VALUES (source_oid, created);
  INSERT INTO tidemark_data.guarded_table (relation, changed) VALUES (created, pg_current_xact_id());
  -- A table that replaces another gets the grants that only the replica had on that.
  PERFORM tidemark_data.change_grants('TABLE', created, '[]', own_grants) FROM tidemark_data.followed
  WHERE (object, kind) = (source_oid, 'TABLE') AND own_grants <> '[]';
  UPDATE tidemark_data.followed SET own_grants = '[]' WHERE (object, kind) = (source_oid, 'TABLE');
  PERFORM tidemark_data.note_view(source_oid, created, 0, NULL);
END $$;

-- For a change to the table's definition that older snapshots must not see. No row is read for one that
-- "is_checked" on the source.
CREATE FUNCTION tidemark_data.alter_table(source_oid int4, action text, is_checked bool DEFAULT false) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  altered regclass := tidemark_data.real_relation(source_oid);
BEGIN
  PERFORM tidemark_data.finish_detaching(partition) FROM tidemark_data.detaching
  WHERE altered = partition OR altered IN (SELECT relid FROM pg_partition_ancestors(parent));
  IF is_checked THEN
    PERFORM tidemark_data.run_unscanned(ARRAY[altered]::oid[], format('ALTER TABLE %s %s', altered, action));
  ELSE
    EXECUTE format('ALTER TABLE %s %s', altered, action);
    PERFORM tidemark_data.unbuild_row_indexes(altered);
  END IF;
  PERFORM tidemark_data.mark_changed(altered);
END $$;

-- The expression may differ only in the name of a column that has just been renamed. Any other change fails before
-- PostgreSQL 17, and the table is then replaced.
CREATE FUNCTION tidemark_data.set_expression(source_oid int4, name name, expression text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM tidemark_data.alter_table(source_oid, format('ALTER %I SET EXPRESSION AS (%s)', name, expression))
  FROM pg_attribute JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
  WHERE (attrelid, attname) = (tidemark_data.real_relation(source_oid), name) AND pg_get_expr(adbin, adrelid) <> expression;
END $$;

-- The first half of a rename. Two tables may be exchanging their names.
CREATE FUNCTION tidemark_data.give_up_name(source_oid int4) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('ALTER TABLE %s RENAME TO %I', tidemark_data.real_relation(source_oid), '_tm_' || gen_random_uuid());
END $$;

CREATE FUNCTION tidemark_data.rename_table(source_oid int4, schema name, name name) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  renamed regclass := tidemark_data.real_relation(source_oid);
BEGIN
  PERFORM tidemark_data.take_name(schema, name, format(
    'ALTER TABLE %1$s SET SCHEMA %2$I; ALTER TABLE %2$I.%3$I RENAME TO %4$I', renamed, schema, relname, name))
  FROM pg_class WHERE oid = renamed;
  UPDATE tidemark_data.guarded_table SET changed = pg_current_xact_id() WHERE relation = renamed;
  UPDATE tidemark_data.followed SET due_at = 0 WHERE (object, kind) = (source_oid, 'TABLE');
END $$;

-- Comes before a column is dropped or gets another type, which PostgreSQL refuses while a view uses it. The source's views
-- are made again with the commit. A view of the replica's own makes the change fail, and the table is then replaced.
CREATE FUNCTION tidemark_data.free_column(source_oid int4, name name) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  holder regclass := tidemark_data.real_relation(source_oid);
  users oid[] := ARRAY(
    SELECT coalesce((SELECT ev_class FROM pg_rewrite WHERE (tableoid, oid) = (classid, objid)), objid)
    FROM pg_attribute JOIN pg_depend ON (refclassid, refobjid, refobjsubid) = ('pg_class'::regclass, attrelid, attnum)
    WHERE (attrelid, attname) = (holder, name) AND classid IN ('pg_rewrite'::regclass, 'pg_proc'::regclass));
  view regclass;
BEGIN
  PERFORM tidemark_data.shed_parts_on(holder, name);
  IF users = '{}' THEN
    RETURN;
  END IF;
  PERFORM tidemark_data.withdraw(object, kind) FROM tidemark_data.followed WHERE relation::oid = ANY (users) OR routine::oid = ANY (users);
  -- drop_spent() waits for no lock.
  FOR view IN SELECT relation FROM tidemark_data.spent JOIN pg_class c ON c.oid = relation AND relkind IN ('v', 'm') LOOP
    EXECUTE format('ALTER TABLE %s RESET (check_option)', view);
  END LOOP;
  PERFORM tidemark_data.drop_spent();
END $$;

-- Whether these tables have views of the replica's own, and none of those uses one of the columns. See Retyping.
CREATE FUNCTION tidemark_data.retyping_saves_views(source_oids int4[], names text[]) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  RETURN (
    SELECT coalesce(NOT bool_or(attname = name::name), false)
    FROM unnest(source_oids, names) retyped(id, name) JOIN tidemark_data.real_table t USING (id)
      JOIN pg_depend ON (refclassid, refobjid, classid) = ('pg_class'::regclass, t.relation::oid, 'pg_rewrite'::regclass)
      JOIN pg_rewrite r ON r.oid = objid
      LEFT JOIN LATERAL (SELECT coalesce((SELECT attname FROM pg_attribute WHERE (attrelid, attnum) = (refobjid, refobjsubid)), '')) used(attname) ON true
    WHERE NOT EXISTS (SELECT FROM tidemark_data.followed f WHERE f.relation = ev_class)
      AND NOT EXISTS (SELECT FROM tidemark_data.spent s WHERE s.relation = ev_class));
END $$;

-- Renames a table and moves it to tidemark_data. ALTER TABLE would wait for its readers, and for those of its parents.
CREATE FUNCTION tidemark_data.hide_table(hidden regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  closed oid := 'tidemark_data'::regnamespace;
BEGIN
  PERFORM tidemark_data.move_aside('VIEW', hidden);
  UPDATE pg_class SET relnamespace = closed WHERE oid = hidden;
  UPDATE pg_class SET relnamespace = closed, relname = '_tm_retired_' || oid
  WHERE oid = ANY (ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = hidden));
  UPDATE pg_type SET typnamespace = closed
  WHERE oid = ANY ((SELECT ARRAY[y.oid, typarray] FROM pg_class c JOIN pg_type y ON y.oid = reltype WHERE c.oid = hidden)::oid[]);
  UPDATE pg_constraint SET connamespace = closed WHERE conrelid = hidden;
  UPDATE pg_depend SET refobjid = closed WHERE (classid, objid, refclassid) = ('pg_class'::regclass, hidden, 'pg_namespace'::regclass);
END $$;

-- Whether writing or deleting all its rows is quick, and better than waiting for its readers.
CREATE FUNCTION tidemark_data.is_small(holder regclass) RETURNS bool LANGUAGE sql RETURN pg_table_size(holder) <= 8 * 1024 * 1024;

-- The one way by which a table loses all its rows: when it is truncated, closed for a resync, or dropped.
-- A table that "stays" keeps its OID, and so all that readers have built on it. A small one has its rows deleted, for which
-- no reader waits, and which older snapshots do not see. If it is to be "refilled" after a failure, its indexes come later.
-- A table that does not stay loses its name without a lock, and is left to TableSweeper.
CREATE FUNCTION tidemark_data.discard_rows(source_oid int4, stays bool, is_refilled bool DEFAULT false) RETURNS void
  LANGUAGE plpgsql AS $$
DECLARE
  discarded regclass := (SELECT relation FROM tidemark_data.real_table WHERE id = source_oid);
BEGIN
  PERFORM tidemark_data.shed_keys_into(discarded) WHERE stays;
  IF stays AND NOT is_refilled AND tidemark_data.is_small(discarded) THEN
    EXECUTE format('DELETE FROM ONLY %s', discarded);
  ELSIF stays THEN
    PERFORM tidemark_data.drop_spent_indexes(source_oid);
    -- In the subtransaction of an earlier one, TRUNCATE would cut the file short for good. That may be a generation's by now.
    BEGIN
      EXECUTE format('TRUNCATE ONLY %s', tidemark_data.real_relation(source_oid));
    EXCEPTION WHEN no_data_found THEN
      RAISE;
    END;
    PERFORM tidemark_data.mark_changed(discarded, false);
    PERFORM tidemark_data.drop_all_indexes(discarded) WHERE is_refilled;
  ELSIF discarded IS NOT NULL THEN
    PERFORM tidemark_data.withdraw(object, kind) FROM tidemark_data.followed_users_of('VIEW', discarded);
    PERFORM tidemark_data.retire_parts(source_oid, discarded);
    UPDATE tidemark_data.followed
    SET relation = NULL, made = NULL, due_at = 0, granted = '[]',
      own_grants = tidemark_data.grants_except(tidemark_data.grants_on(kind, discarded), granted)
    WHERE (object, kind) = (source_oid, 'TABLE');
    UPDATE tidemark_data.expected SET granted = '[]' WHERE (object, kind) = (source_oid, 'TABLE');
    PERFORM tidemark_data.hide_table(discarded);
    DELETE FROM tidemark_data.real_table WHERE id = source_oid;
    INSERT INTO tidemark_data.retired_table VALUES (discarded);
    UPDATE tidemark_data.guarded_table
    SET closed = 'The table has been dropped on the source, or another has taken its place on the replica.',
      hint = 'Try again, in a new transaction. If a view of your own reads the table, create that view again.'
    WHERE relation = discarded;
  END IF;
END $$;

-- A table that reopens has been incomplete for every snapshot until now, and so have its parents, which reopen with it.
CREATE FUNCTION tidemark_data.set_closed(source_oid int4, is_closed bool) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE tidemark_data.guarded_table
  SET changed = pg_current_xact_id(),
    closed = CASE WHEN is_closed THEN
      'Tidemark could not follow a change to it or to one of its partitions, or "tidemark resync" was run for it.' END,
    hint = CASE WHEN is_closed THEN
      'Try again later. "tidemark status" and the view tidemark.closed_tables give the reason and the fix.' END
  WHERE relation = tidemark_data.real_relation(source_oid);
END $$;
