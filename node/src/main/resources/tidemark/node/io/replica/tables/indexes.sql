-- The source's indexes on real tables. Each is built as one that is not unique and has a name that begins with "_tm_": by
-- the sync, by a schema change, or by RealIndexBuilder. It then gets the source's name, uniqueness and constraint in the
-- catalogs alone. That needs no scan, since the source has checked the rows, and the extension checks only the key.

-- The source's indexes and statistics; guard_owner.c reads "part". For as long as an index is "printed" in the
-- same way here, it "stands_for" that definition of the source's. Another release may print the two differently.
CREATE TABLE tidemark_data.source_part (part oid PRIMARY KEY, relation oid NOT NULL, printed text, stands_for text);
CREATE INDEX ON tidemark_data.source_part (relation);

-- The tables that RealIndexBuilder has to look at.
CREATE TABLE tidemark_data.upkeep (object int4 NOT NULL, needs_analyze bool NOT NULL DEFAULT false, needs_vacuum bool NOT NULL DEFAULT false);

-- Users' indexes that have to be built again: their table has been replaced, or one of them has rejected a row.
-- That waits until the consistent LSN is above "rejected_at", or the index would be in the same row's way again.
CREATE TABLE tidemark_data.users_index (
  object int4, name name, definition text NOT NULL, problem text, rejected_at int8, PRIMARY KEY (object, name));

-- What follows USING, without the storage parameters, which can be set later.
CREATE FUNCTION tidemark_data.index_shape(definition text) RETURNS text LANGUAGE sql IMMUTABLE
RETURN regexp_replace(definition, '^((?:btree|hash|gin|gist|spgist|brin) (?:"[^"]*"|''[^'']*''|[^"''])*?) WITH [(][^)]*[)]', '\1');

CREATE FUNCTION tidemark_data.printed_index(index oid) RETURNS text LANGUAGE sql STABLE
RETURN regexp_replace(pg_get_indexdef(index), '^(?:"[^"]*"|[^"])*? USING ', '');

-- The index by which the extension finds rows.
CREATE FUNCTION tidemark_data.key_of(target oid) RETURNS oid LANGUAGE plpgsql AS $$
BEGIN
  RETURN (
    SELECT indexrelid FROM pg_index JOIN pg_class c ON c.oid = indexrelid
    WHERE indrelid = target AND (indisprimary OR indisreplident OR (relname ^@ '_tm_key_') IS TRUE)
      AND (SELECT relkind FROM pg_class WHERE oid = target) = 'r' AND NOT tidemark_data.only_inherits(target)
    ORDER BY relname ^@ '_tm_key_' DESC, indisreplident DESC LIMIT 1);
END $$;

-- No user can make a unique index on a replicated table.
CREATE FUNCTION tidemark_data.is_sources_index(index oid) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM pg_index JOIN pg_class c ON c.oid = indexrelid
    WHERE indexrelid = index AND (
      relname ^@ '_tm_' OR EXISTS (SELECT FROM tidemark_data.source_part WHERE part = index)
      OR (indisunique OR indisexclusion) AND EXISTS (SELECT FROM tidemark_data.real_table WHERE relation = indrelid)
      OR relispartition AND tidemark_data.is_sources_index((SELECT inhparent FROM pg_inherits WHERE inhrelid = index))));
END $$;

-- A user's index, also while RealIndexBuilder builds it again, or one that has been abandoned.
CREATE FUNCTION tidemark_data.is_dispensable(index oid) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_class WHERE oid = index AND relkind = 'i' AND (relname ~ '^_tm_(users|dropped)_' OR NOT tidemark_data.is_sources_index(index)));
END $$;

CREATE FUNCTION tidemark_data.users_indexes_of(target oid) RETURNS SETOF oid LANGUAGE plpgsql AS $$
BEGIN
  RETURN QUERY SELECT indexrelid FROM pg_index
  WHERE indrelid = target AND indisready AND (SELECT relkind FROM pg_class WHERE oid = target) = 'r' AND NOT tidemark_data.is_sources_index(indexrelid);
END $$;

-- All of a relation's indexes that could be the source's, without those that are being built or dropped.
CREATE FUNCTION tidemark_data.indexes_on(target oid) RETURNS TABLE (index oid, name name, shape text, is_unique bool, is_sources bool, is_attached bool)
  LANGUAGE plpgsql ROWS 3 AS $$
BEGIN
  RETURN QUERY SELECT indexrelid, relname,
    coalesce((SELECT stands_for FROM tidemark_data.source_part WHERE part = indexrelid AND printed = here), tidemark_data.index_shape(here)),
    indisunique, tidemark_data.is_sources_index(indexrelid), relispartition
  FROM pg_index JOIN pg_class c ON c.oid = indexrelid, tidemark_data.printed_index(indexrelid) here
  WHERE indrelid = target AND (indisvalid OR relkind = 'I') AND (relname ^@ '_tm_users_') IS FALSE;
END $$;

CREATE FUNCTION tidemark_data.note_index(index regclass, definition text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO tidemark_data.source_part AS noted
  SELECT index, indrelid, tidemark_data.printed_index(index), tidemark_data.index_shape(definition) FROM pg_index WHERE indexrelid = index
  ON CONFLICT (part) DO UPDATE SET (printed, stands_for) = (excluded.printed, excluded.stands_for)
  WHERE (noted.printed, noted.stands_for) IS DISTINCT FROM (excluded.printed, excluded.stands_for);
END $$;

-- ---------- Changing an index in the catalogs ----------

-- A plan that counts on uniqueness, or uses an index that is no longer kept up, must not run under a later snapshot.
CREATE FUNCTION tidemark_data.replan(target oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE pg_class SET relname = relname WHERE oid = target;
  PERFORM tidemark_data.mark_members(target);
END $$;

-- Makes a partition's index independent of its parent's.
CREATE FUNCTION tidemark_data.unhook_index(index oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  own oid;
BEGIN
  DELETE FROM pg_inherits WHERE inhrelid = index;
  IF FOUND THEN
    UPDATE pg_class SET relispartition = false WHERE oid = index;
    UPDATE pg_constraint SET (conparentid, conislocal, coninhcount) = (0, true, 0)
    WHERE conrelid = (SELECT tidemark_data.table_of('pg_class', index)) AND conindid = index AND contype <> 'f' RETURNING oid INTO own;
    DELETE FROM pg_depend WHERE (classid, objid) IN (('pg_class'::regclass, index), ('pg_constraint'::regclass, own)) AND deptype IN ('P', 'S');
  END IF;
END $$;

-- ALTER INDEX ... ATTACH PARTITION would lock out the readers of the partition. The parent becomes valid in declare_index().
CREATE FUNCTION tidemark_data.hook_index(index oid, above oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  holder oid := tidemark_data.table_of('pg_class', index);
  parent oid := tidemark_data.table_of('pg_class', above);
  own oid := (SELECT oid FROM pg_constraint WHERE (conrelid, conindid) = (holder, index) AND contype <> 'f');
  inherited oid := (SELECT oid FROM pg_constraint WHERE (conrelid, conindid) = (parent, above) AND contype <> 'f');
BEGIN
  PERFORM tidemark_data.unhook_index(index);
  INSERT INTO pg_inherits VALUES (index, above, 1, false);
  UPDATE pg_class SET relispartition = true WHERE oid = index;
  UPDATE pg_class SET relhassubclass = true WHERE oid = above AND NOT relhassubclass;
  UPDATE pg_constraint SET (conparentid, conislocal, coninhcount) = (inherited, false, 1) WHERE oid = own AND inherited IS NOT NULL;
  INSERT INTO pg_depend
  SELECT class::regclass, id, 0, ref_class::regclass, ref_id, 0, type::"char"
  FROM (
    VALUES ('pg_class', index, 'pg_class', above, 'P'), ('pg_class', index, 'pg_class', holder, 'S'),
      ('pg_constraint', own, 'pg_constraint', inherited, 'P'), ('pg_constraint', own, 'pg_class', holder, 'S')) edge(class, id, ref_class, ref_id, type)
  WHERE class = 'pg_class' OR own IS NOT NULL AND inherited IS NOT NULL;
  PERFORM tidemark_data.make_due(ARRAY[parent]);
END $$;

-- Leaves an index that is no partition and has none, and on which no constraint rests. Its parents go.
CREATE FUNCTION tidemark_data.strip_index(index oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  holder oid := tidemark_data.table_of('pg_class', index);
  own oid := (SELECT oid FROM pg_constraint WHERE (conrelid, conindid) = (holder, index) AND contype <> 'f');
BEGIN
  PERFORM tidemark_data.shed_index(inhparent) FROM pg_inherits WHERE inhrelid = index;
  PERFORM tidemark_data.shed(classid, objid) FROM pg_depend
  WHERE (refclassid, refobjid, classid, deptype) = ('pg_class'::regclass, index, 'pg_constraint'::regclass, 'n');
  PERFORM tidemark_data.make_due(ARRAY[tidemark_data.table_of('pg_class', inhrelid)]), tidemark_data.unhook_index(inhrelid)
  FROM pg_inherits WHERE inhparent = index;
  IF own IS NOT NULL THEN
    -- Such a view or routine groups by the key.
    PERFORM tidemark_data.withdraw(object, kind) FROM tidemark_data.followed
    WHERE kind IN ('VIEW', 'ROUTINE') AND coalesce(relation::oid, routine::oid) = ANY (ARRAY(
      SELECT coalesce((SELECT ev_class FROM pg_rewrite WHERE (tableoid, oid) = (classid, objid)), objid) FROM pg_depend
      WHERE (refclassid, refobjid, deptype) = ('pg_constraint'::regclass, own, 'n')));
    PERFORM tidemark_data.set_replica_identity(holder, NULL) WHERE index = tidemark_data.key_of(holder);
    UPDATE pg_depend SET (classid, objid) = ('pg_class'::regclass, index) WHERE (classid, objid, deptype) = ('pg_constraint'::regclass, own, 'a');
    PERFORM tidemark_data.forget_constraint(own);
    UPDATE pg_index SET (indisprimary, indisexclusion, indimmediate) = (false, false, true) WHERE indexrelid = index;
  END IF;
END $$;

-- Cancels the concurrent builds on a table, and keeps new ones waiting until this transaction has ended.
CREATE FUNCTION tidemark_data.end_index_builds(holder oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM tidemark_data.run_on(holder, format('LOCK ONLY %s IN SHARE UPDATE EXCLUSIVE MODE', holder::regclass));
END $$;

-- Takes an index out of use at once, and leaves it to RealIndexBuilder. "stops" ends its upkeep too.
CREATE FUNCTION tidemark_data.abandon_index(index oid, stops bool) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  holder oid := tidemark_data.table_of('pg_class', index);
BEGIN
  UPDATE pg_index SET (indisvalid, indisunique, indisreplident, indisclustered, indisready) = (false, false, false, false, indisready AND NOT stops)
  WHERE indexrelid = index;
  UPDATE pg_class SET relname = '_tm_dropped_' || oid WHERE oid = index;
  PERFORM tidemark_data.replan(holder);
  INSERT INTO tidemark_data.upkeep SELECT id FROM tidemark_data.real_table WHERE relation = holder;
END $$;

-- The key of a table that holds rows only loses its name and its constraint. It waits for readers only if it is a parent's.
CREATE FUNCTION tidemark_data.shed_index(index oid, is_key_too bool DEFAULT false) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  holder oid := tidemark_data.table_of('pg_class', index);
  is_key bool := index = tidemark_data.key_of(holder);
BEGIN
  IF holder = index THEN
    RETURN;
  END IF;
  PERFORM tidemark_data.strip_index(index), tidemark_data.note_shed(holder);
  DELETE FROM tidemark_data.source_part WHERE part = index;
  IF is_key AND NOT is_key_too THEN
    UPDATE pg_class SET relname = '_tm_key_' || oid WHERE oid = index AND NOT relname ^@ '_tm_key_';
  ELSIF is_key OR (SELECT relkind FROM pg_class WHERE oid = holder) <> 'r' THEN
    PERFORM tidemark_data.run_on(holder, 'DROP INDEX ' || index::regclass);
  ELSE
    BEGIN
      PERFORM tidemark_data.run_at_once('DROP INDEX ' || index::regclass, NULL);
    EXCEPTION WHEN lock_not_available OR dependent_objects_still_exist THEN
      PERFORM tidemark_data.abandon_index(index, false);
    END;
  END IF;
END $$;

-- The extension takes the index of the replica identity for the key, and else the primary key. So the source's "setting" is
-- followed only where that leads to the same index. Null names the key. Returns whether the table then has that setting.
CREATE FUNCTION tidemark_data.set_replica_identity(target oid, setting text) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
  key pg_index := (SELECT each FROM pg_index each WHERE indexrelid = (SELECT tidemark_data.key_of(target)));
  named oid := (SELECT indexrelid FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = target AND 'USING INDEX ' || quote_ident(relname) = setting);
  chosen oid := CASE WHEN key.indisunique AND (setting IS NULL OR NOT key.indisprimary OR named = key.indexrelid) THEN key.indexrelid
    WHEN key.indexrelid IS NULL AND (SELECT relkind FROM pg_class WHERE oid = target) = 'p' THEN named END;
  letter "char" := CASE WHEN chosen IS NOT NULL THEN 'i' WHEN setting IN ('FULL', 'NOTHING') THEN lower(left(setting, 1)) ELSE 'd' END;
BEGIN
  UPDATE pg_index SET indisreplident = NOT indisreplident WHERE indrelid = target AND indisreplident <> (indexrelid = chosen IS TRUE);
  UPDATE pg_class SET relreplident = letter WHERE oid = target AND relreplident <> letter;
  RETURN (chosen = named OR chosen IS NULL AND setting !~ '^USING') IS TRUE;
END $$;

-- Gives a built index the source's uniqueness, and a constraint that PostgreSQL prints as "wanted", or none.
CREATE FUNCTION tidemark_data.constrain_index(index oid, is_unique bool, wanted text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  holder regclass := tidemark_data.table_of('pg_class', index);
  present text := coalesce((SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE (conrelid, conindid) = (holder, index) AND contype <> 'f'), '');
  was_unique bool := (SELECT indisunique FROM pg_index WHERE indexrelid = index);
  kind text := CASE WHEN wanted ^@ 'PRIMARY KEY' THEN 'PRIMARY KEY' ELSE 'UNIQUE' END;
BEGIN
  IF (present, was_unique) = (wanted, is_unique) THEN
    RETURN;
  END IF;
  PERFORM tidemark_data.strip_index(index);
  UPDATE pg_index SET indisunique = is_unique WHERE indexrelid = index;
  UPDATE pg_class SET relname = relname WHERE oid = holder;
  PERFORM tidemark_data.replan(holder) WHERE was_unique AND NOT is_unique;
  IF wanted <> '' THEN
    PERFORM tidemark_data.strip_index(indexrelid) FROM pg_index WHERE indrelid = holder AND indisprimary AND kind = 'PRIMARY KEY';
    PERFORM tidemark_data.run_on(holder, format(
      'ALTER TABLE ONLY %s ADD %s USING INDEX %I%s', holder, kind, relname, substring(wanted FROM ' DEFERRABLE(?: INITIALLY DEFERRED)?$')))
    FROM pg_class WHERE oid = index;
    PERFORM tidemark_data.set_replica_identity(holder, 'DEFAULT') WHERE index = tidemark_data.key_of(holder);
  END IF;
END $$;

-- ---------- Following the source's ----------

-- Gives each of the source's indexes that is built its name, and sheds those that are left over.
CREATE FUNCTION tidemark_data.match_indexes(f tidemark_data.followed, wanted tidemark_data.part[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  key oid := tidemark_data.key_of(f.parts_of);
  holder pg_class := (SELECT each FROM pg_class each WHERE oid = f.parts_of);
  pair record;
  indexes oid[] := '{}';
  names text[] := '{}';
  definitions text[] := '{}';
BEGIN
  FOR pair IN
    SELECT index, p.name, p.definition
    FROM tidemark_data.indexes_on(f.parts_of) here JOIN unnest(wanted) p ON p.kind = 'INDEX' AND tidemark_data.index_shape(p.definition) = shape
      LEFT JOIN pg_constraint c ON (conrelid, conindid) = (f.parts_of, index) AND contype <> 'f'
    WHERE (is_sources OR here.name = p.name) AND (index IS DISTINCT FROM key OR p."unique" AND p."constraint" !~ 'DEFERRABLE( INITIALLY DEFERRED)?$')
      AND NOT tidemark_data.is_unfit_index(p)
      -- A parent's index and an exclusion constraint are made as they are.
      AND (holder.relkind = 'r' AND contype IS DISTINCT FROM 'x' OR (is_unique, coalesce(pg_get_constraintdef(c.oid), '')) = (p."unique", p."constraint"))
    ORDER BY (index = key AND p."constraint" ^@ 'PRIMARY KEY') IS TRUE DESC,
      EXISTS (SELECT FROM pg_inherits WHERE (inhrelid, inhparent) = (index, to_regclass(nullif(p.parent, '')))) DESC,
      here.name = p.name DESC, index = key DESC, is_attached = (p.parent <> '') DESC, is_unique = p."unique" DESC, index
  LOOP
    IF pair.index <> ALL (indexes) AND pair.name <> ALL (names) THEN
      indexes := indexes || pair.index;
      names := names || pair.name;
      definitions := definitions || pair.definition;
    END IF;
  END LOOP;
  PERFORM tidemark_data.shed_index(index) FROM tidemark_data.indexes_on(f.parts_of)
  WHERE is_sources AND index <> ALL (indexes) AND (index IS DISTINCT FROM key OR NOT name ^@ '_tm_key_');
  DELETE FROM tidemark_data.source_part
  WHERE relation = f.parts_of AND printed IS NOT NULL AND NOT EXISTS (SELECT FROM pg_index WHERE indexrelid = part);
  PERFORM tidemark_data.note_index(index, definition) FROM unnest(indexes, definitions) matched(index, definition);
  -- It may have been built with the storage parameters of a twin.
  UPDATE pg_class SET reloptions = NULL FROM unnest(indexes, definitions) matched(index, definition)
  WHERE oid = index AND relam = 403 AND reloptions IS NOT NULL AND definition = tidemark_data.index_shape(definition);
  FOR pair IN SELECT * FROM unnest(indexes, names) matched(index, name) WHERE name <> (SELECT relname FROM pg_class WHERE oid = index) LOOP
    BEGIN
      PERFORM tidemark_data.rename_part(pair.index, holder.relnamespace, pair.name);
    EXCEPTION WHEN duplicate_table OR unique_violation THEN
      NULL; -- declare_index() finds it missing.
    END;
  END LOOP;
END $$;

CREATE FUNCTION tidemark_data.declare_index(f tidemark_data.followed, p tidemark_data.part) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
  holder pg_class := (SELECT each FROM pg_class each WHERE oid = f.parts_of);
  name text := format('%s.%I', holder.relnamespace::regnamespace, p.name);
  own oid := (SELECT part FROM tidemark_data.source_part WHERE (part, relation) = (to_regclass(name), holder.oid));
  excludes bool := p."constraint" ~ '^EXCLUDE | WITHOUT OVERLAPS[)]';
  is_small bool := own IS NULL OR excludes;
  above oid := to_regclass(nullif(p.parent, ''));
BEGIN
  is_small := is_small AND (holder.relkind <> 'r' OR pg_relation_size(holder.oid) <= 256 * 1024
    AND (SELECT closed IS NULL OR tidemark_data.only_inherits(relation) FROM tidemark_data.guarded_table WHERE relation = holder.oid));
  IF own IS NULL AND NOT is_small THEN
    PERFORM tidemark_data.require_safe_text(p);
    INSERT INTO tidemark_data.upkeep VALUES (f.object);
    RETURN false;
  ELSIF excludes AND NOT is_small AND NOT (SELECT indisexclusion FROM pg_index WHERE indexrelid = own) THEN
    RETURN false; -- PostgreSQL adds such a constraint only by building its index.
  ELSIF own IS NULL OR excludes AND NOT (SELECT indisexclusion FROM pg_index WHERE indexrelid = own) THEN
    PERFORM tidemark_data.shed_index(own) WHERE own IS NOT NULL;
    PERFORM tidemark_data.free_name(holder.relnamespace, p.name);
    IF holder.relkind = 'r' AND NOT excludes THEN
      p.sql := format('CREATE INDEX %I ON ONLY %s USING %s', p.name, holder.oid::regclass, p.definition);
    END IF;
    PERFORM tidemark_data.make_part(f, p);
    own := to_regclass(name);
    PERFORM tidemark_data.note_index(own, p.definition);
    PERFORM tidemark_data.make_due(ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = holder.oid));
  END IF;
  PERFORM tidemark_data.constrain_index(own, p."unique", p."constraint") WHERE holder.relkind = 'r' AND NOT excludes;
  IF holder.relkind = 'p' AND NOT (SELECT indisvalid FROM pg_index WHERE indexrelid = own) AND (
      SELECT count(*) FROM pg_inherits JOIN pg_index ON indexrelid = inhrelid WHERE inhparent = own AND indisvalid) = (
      SELECT count(*) FROM pg_inherits WHERE inhparent = holder.oid AND NOT inhdetachpending) THEN
    UPDATE pg_index SET indisvalid = true WHERE indexrelid = own;
    UPDATE pg_class SET relname = relname WHERE oid = holder.oid;
    PERFORM tidemark_data.make_due(ARRAY(SELECT inhparent FROM pg_inherits WHERE inhrelid = holder.oid));
  END IF;
  IF p.parent = '' OR EXISTS (SELECT FROM pg_inherits WHERE (inhrelid, inhparent) = (own, above)) THEN
    RETURN true;
  END IF;
  PERFORM tidemark_data.hook_index(own, above)
  FROM tidemark_data.source_part parent JOIN pg_index ON indexrelid = part JOIN pg_inherits ON (inhrelid, inhparent) = (holder.oid, indrelid)
  WHERE part = above AND holder.relispartition AND NOT inhdetachpending AND indisunique = p."unique" AND stands_for = tidemark_data.index_shape(p.definition)
    AND NOT EXISTS (SELECT FROM pg_index twin JOIN pg_inherits i ON i.inhrelid = twin.indexrelid WHERE twin.indrelid = holder.oid AND i.inhparent = above);
  RETURN FOUND;
END $$;

-- Before a partition is attached, so that PostgreSQL finds its indexes equal to the parent's and builds no second ones.
CREATE FUNCTION tidemark_data.prepare_indexes(child oid, above oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  inherited record;
  own oid;
  taken oid[] := '{}';
  key oid := tidemark_data.key_of(child);
BEGIN
  FOR inherited IN
    SELECT index, shape, is_unique, contype, coalesce(pg_get_constraintdef(c.oid), '') AS definition
    FROM tidemark_data.indexes_on(above) LEFT JOIN pg_constraint c ON (conrelid, conindid) = (above, index) AND contype <> 'f'
    WHERE is_sources ORDER BY contype
  LOOP
    SELECT index INTO own FROM tidemark_data.indexes_on(child)
    WHERE shape = inherited.shape AND is_sources AND index <> ALL (taken)
      AND (index IS DISTINCT FROM key OR inherited.is_unique AND inherited.definition !~ 'DEFERRABLE')
    ORDER BY index = key DESC, is_unique = inherited.is_unique DESC;
    taken := taken || coalesce(own, 0);
    IF own IS NOT NULL AND key IS NOT NULL AND inherited.contype IS DISTINCT FROM 'x' AND inherited.definition !~ 'WITHOUT OVERLAPS' THEN
      PERFORM tidemark_data.constrain_index(own, inherited.is_unique, inherited.definition);
    ELSIF inherited.contype = 'p' AND own IS NULL THEN
      PERFORM tidemark_data.strip_index(indexrelid) FROM pg_index WHERE indrelid = child AND indisprimary; -- It could not have two.
    END IF;
  END LOOP;
END $$;

-- ---------- Steps of a SchemaScript ----------

CREATE FUNCTION tidemark_data.drop_key(source_oid int4) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  holder oid := tidemark_data.real_relation(source_oid);
BEGIN
  DELETE FROM tidemark_data.missing_key WHERE relation = holder;
  PERFORM tidemark_data.shed_index(key, true) FROM tidemark_data.key_of(holder) key WHERE key IS NOT NULL;
  PERFORM tidemark_data.shed_index(index) FROM tidemark_data.indexes_on(holder) -- Built, and not yet made the key.
  WHERE name ^@ '_tm_' AND shape ^@ 'btree (tidemark_data.row_hash(';
  PERFORM tidemark_data.strip_index(indexrelid) FROM pg_index WHERE indrelid = holder AND indisprimary;
  PERFORM tidemark_data.set_replica_identity(holder, 'DEFAULT');
END $$;

-- For the indexes that the source has lost. Their expressions may fail on later rows, and their keys need not stay unique.
CREATE FUNCTION tidemark_data.drop_indexes(source_oid int4, before text[], after text[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  holder oid := tidemark_data.real_relation(source_oid);
BEGIN
  PERFORM tidemark_data.shed_index(index) FROM tidemark_data.indexes_on(holder)
  WHERE is_sources AND index IS DISTINCT FROM (SELECT tidemark_data.key_of(holder))
    AND shape IN (SELECT tidemark_data.index_shape(unnest(before)) EXCEPT SELECT tidemark_data.index_shape(unnest(after)));
END $$;

-- For a table that is to be refilled after a failure, which one of them may have caused.
CREATE FUNCTION tidemark_data.drop_all_indexes(holder oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM tidemark_data.shed_index(index) FROM tidemark_data.indexes_on(holder)
  WHERE is_sources AND NOT is_attached AND index IS DISTINCT FROM (SELECT tidemark_data.key_of(holder));
END $$;

-- Builds an index at once if the table is small. Any other, and one that fails, is left to RealIndexBuilder.
CREATE FUNCTION tidemark_data.index_if_small(source_oid int4, statement text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF pg_relation_size(tidemark_data.real_relation(source_oid)) <= 256 * 1024 THEN
    EXECUTE statement;
    PERFORM tidemark_data.make_due(ARRAY[tidemark_data.real_relation(source_oid)]::oid[]); -- The definitions may have had it first.
  END IF;
EXCEPTION WHEN OTHERS THEN
  NULL;
END $$;

-- ---------- For RealIndexBuilder ----------

-- The definitions of the indexes that a table lacks. "listed" are those of its catalog, which count if it has no parts.
CREATE FUNCTION tidemark_data.unbuilt_indexes(source_oid int4, listed text[]) RETURNS TABLE (definition text, is_declared bool) LANGUAGE plpgsql AS $$
DECLARE
  holder oid := (SELECT relation FROM tidemark_data.real_table WHERE id = source_oid);
  f tidemark_data.followed := (SELECT each FROM tidemark_data.followed each WHERE (object, kind) = (source_oid, 'TABLE') AND wanted ? 'parts');
BEGIN
  RETURN QUERY SELECT wanted.definition, f.object IS NOT NULL
  FROM (
      SELECT each.definition, row_number() OVER (PARTITION BY tidemark_data.index_shape(each.definition))
      FROM (
        SELECT p.definition FROM jsonb_populate_recordset(NULL::tidemark_data.part, f.wanted -> 'parts') p
        WHERE p.kind = 'INDEX' AND f.parts_of = holder AND f.due_at IS NULL AND f.wanted ->> 'obstacle' = ''
        UNION ALL SELECT unnest(listed) WHERE f.object IS NULL) each) wanted(definition, number)
  WHERE holder IS NOT NULL AND number > (
    SELECT count(*) FROM tidemark_data.indexes_on(holder)
    WHERE is_sources AND shape = tidemark_data.index_shape(wanted.definition) AND NOT name ^@ '_tm_key_');
END $$;

CREATE FUNCTION tidemark_data.require_safe_index(source_oid int4, built text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM tidemark_data.require_safe_text(p)
  FROM tidemark_data.followed f, jsonb_populate_recordset(NULL::tidemark_data.part, f.wanted -> 'parts') p
  WHERE (f.object, f.kind) = (source_oid, 'TABLE') AND (p.kind, p.definition) = ('INDEX', built);
  IF NOT FOUND THEN
    RAISE query_canceled USING MESSAGE = 'the index is no longer wanted';
  END IF;
END $$;

CREATE FUNCTION tidemark_data.built_index(source_oid int4, name text) RETURNS oid LANGUAGE plpgsql AS $$
BEGIN
  RETURN (
    SELECT indexrelid FROM tidemark_data.real_table JOIN pg_index ON indrelid = relation JOIN pg_class c ON c.oid = indexrelid
    WHERE id = source_oid AND relname = name::name AND indisvalid);
END $$;

-- The next commit with definitions, or the next look at them, names it. An expression has statistics only after ANALYZE.
CREATE FUNCTION tidemark_data.finish_index(source_oid int4, name text, definition text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  built oid := tidemark_data.built_index(source_oid, name);
BEGIN
  UPDATE tidemark_data.followed SET due_at = 0 WHERE (object, kind) = (source_oid, 'TABLE') AND wanted IS NOT NULL;
  PERFORM tidemark_data.note_index(built, definition);
  INSERT INTO tidemark_data.upkeep SELECT source_oid, true FROM pg_index WHERE indexrelid = built AND indexprs IS NOT NULL;
END $$;

-- "failure" is empty if it has been built. If its name has been taken meanwhile, it gets another.
CREATE FUNCTION tidemark_data.finish_users_index(source_oid int4, built_as text, given text, failure text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE pg_class c
  SET relname = CASE WHEN EXISTS (SELECT FROM pg_class WHERE (relname, relnamespace) = (given::name, c.relnamespace))
    THEN format('displaced_%s_%s', oid, given) ELSE given END
  WHERE oid = (SELECT tidemark_data.built_index(source_oid, built_as)) AND relname = built_as::name;
  DELETE FROM tidemark_data.users_index WHERE (object, name) = (source_oid, given::name) AND FOUND;
  UPDATE tidemark_data.users_index SET problem = failure WHERE (object, name) = (source_oid, given::name) AND failure <> '';
END $$;

-- Those that have been abandoned, and those whose build has failed. A user's REINDEX can have made them valid.
CREATE FUNCTION tidemark_data.spent_indexes(source_oid int4) RETURNS SETOF regclass LANGUAGE plpgsql AS $$
BEGIN
  RETURN QUERY SELECT indexrelid::regclass FROM pg_index JOIN pg_class c ON c.oid = indexrelid
  WHERE indrelid = (SELECT relation FROM tidemark_data.real_table WHERE id = source_oid) AND relkind = 'i'
    AND (relname ~ CASE WHEN indisvalid THEN '^_tm_(users|dropped)_' ELSE '^_tm_' END) IS TRUE;
END $$;

-- Comes before TRUNCATE, which would put them into use again.
CREATE FUNCTION tidemark_data.drop_spent_indexes(source_oid int4) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  index regclass;
BEGIN
  EXECUTE format('LOCK ONLY %s', tidemark_data.real_relation(source_oid));
  FOR index IN SELECT tidemark_data.spent_indexes(source_oid) LOOP
    BEGIN
      EXECUTE 'DROP INDEX ' || index;
    EXCEPTION WHEN dependent_objects_still_exist THEN
      NULL;
    END;
  END LOOP;
END $$;

CREATE FUNCTION tidemark_data.put_off_index(source_oid int4, index oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO tidemark_data.users_index SELECT source_oid, relname, tidemark_data.printed_index(index) FROM pg_class WHERE oid = index
  ON CONFLICT (object, name) DO UPDATE SET definition = excluded.definition, problem = NULL;
  INSERT INTO tidemark_data.upkeep VALUES (source_oid);
END $$;

-- For a table that has rejected a row. Returns whether it had indexes of users. They are built again, and one that is at
-- fault then fails by itself.
CREATE FUNCTION tidemark_data.suspend_users_indexes(source_oid int4) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
  holder oid := (SELECT relation FROM tidemark_data.real_table WHERE id = source_oid);
  next_storage oid := (SELECT generation FROM tidemark_data.renewal WHERE id = source_oid);
  suspended oid[];
  had_twins bool;
BEGIN
  PERFORM tidemark_data.end_index_builds(holder)
  WHERE EXISTS (SELECT FROM pg_index WHERE indrelid = holder AND NOT indisvalid AND tidemark_data.is_dispensable(indexrelid));
  suspended := ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = holder AND indisready AND tidemark_data.is_dispensable(indexrelid));
  PERFORM tidemark_data.put_off_index(source_oid, index) FROM tidemark_data.users_indexes_of(holder) index;
  PERFORM tidemark_data.unhook_index(index), tidemark_data.abandon_index(index, true) FROM unnest(suspended) index;
  UPDATE tidemark_data.users_index SET rejected_at = (SELECT max(lsn) FROM tidemark.consistent) WHERE object = source_oid;
  had_twins := tidemark_data.drop_hidden_indexes(next_storage, ARRAY(
    SELECT indexrelid FROM pg_index
    WHERE indrelid = next_storage
      AND tidemark_data.printed_index(indexrelid) IN (SELECT definition FROM tidemark_data.users_index WHERE object = source_oid)));
  RETURN suspended <> '{}' OR had_twins;
END $$;

-- A step of a SchemaScript, before a column gets another type. PostgreSQL would build an index on it again, which can
-- fail or take long, unless the column is in it as it is and "keeps_values".
CREATE FUNCTION tidemark_data.put_off_indexes_on(source_oid int4, name name, keeps_values bool) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  holder oid := tidemark_data.real_relation(source_oid);
  index regclass;
BEGIN
  FOR index IN
    SELECT DISTINCT indexrelid
    FROM pg_attribute JOIN pg_depend ON (refclassid, refobjid, refobjsubid, classid) = ('pg_class'::regclass, attrelid, attnum, 'pg_class'::regclass)
      JOIN pg_index ON indexrelid = objid JOIN pg_class c ON c.oid = indexrelid
    WHERE (attrelid, attname) = (holder, name) AND NOT relispartition AND tidemark_data.is_dispensable(indexrelid)
      AND NOT (keeps_values AND indisvalid AND indexprs IS NULL AND indpred IS NULL)
  LOOP
    PERFORM tidemark_data.put_off_index(source_oid, index) WHERE index IN (SELECT tidemark_data.users_indexes_of(holder));
    EXECUTE 'DROP INDEX ' || index;
  END LOOP;
END $$;

-- The parents whose statistics are stale, as ANALYZE takes them. Autovacuum analyzes only the tables that hold rows.
CREATE FUNCTION tidemark_data.stale_parents() RETURNS SETOF text LANGUAGE plpgsql SET enable_seqscan = on SET jit = off AS $$
BEGIN
  RETURN QUERY
  WITH RECURSIVE below(parent, member) AS (
    SELECT inhparent, inhrelid FROM pg_inherits JOIN tidemark_data.real_table ON relation = inhparent
    UNION ALL SELECT parent, inhrelid FROM below JOIN pg_inherits ON inhparent = member)
  SELECT concat(CASE WHEN current_setting('server_version_num')::int >= 180000 THEN 'ONLY ' END, parent::regclass)
  FROM below JOIN pg_class c ON c.oid = member AND relkind = 'r'
  GROUP BY parent
  HAVING sum(reltuples) FILTER (
      WHERE greatest(pg_stat_get_last_autoanalyze_time(member), pg_stat_get_last_analyze_time(member))
        > coalesce(pg_stat_get_last_analyze_time(parent) + interval '10 min', '-infinity'))
    > sum(greatest(reltuples, 0)) / 10;
END $$;
