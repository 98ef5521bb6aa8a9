-- A table's next storage is a table of its own in tidemark_data, which no reader can open. When it takes over, the two
-- exchange their files, so the table keeps its OID and all that is built on it. See journal/generations.md.

-- The tables that answer readers while they are resynced; see Renewals. "generation" is null until the resync begins.
CREATE TABLE tidemark_data.renewal (id int4 PRIMARY KEY, generation regclass);

-- Creates an empty generation, whose columns have the numbers that the table's will have. "kept" has a definition for each
-- of the table's present columns, or null if that is to be dropped.
CREATE FUNCTION tidemark_data.create_generation(source_oid int4, name name, kept text[], added text[]) RETURNS regclass
  LANGUAGE plpgsql AS $$
DECLARE
  present pg_class := (SELECT c FROM tidemark_data.real_table JOIN pg_class c ON c.oid = relation WHERE id = source_oid);
  columns text[];
  drops text;
  created regclass;
BEGIN
  SELECT array_agg(coalesce(definition, format('_tm_%s bool', attnum)) ORDER BY attnum),
    string_agg(format('DROP _tm_%s', attnum), ', ') FILTER (WHERE definition IS NULL)
  INTO columns, drops
  FROM (
    SELECT attnum, CASE WHEN NOT attisdropped THEN kept[count(*) FILTER (WHERE NOT attisdropped) OVER (ORDER BY attnum)] END
    FROM pg_attribute WHERE attrelid = present.oid AND attnum > 0) each(attnum, definition);
  EXECUTE format('CREATE TABLE tidemark_data.%I (%s) USING tidemark WITH (%s)', name, array_to_string(columns || added, ', '),
    array_to_string(ARRAY(SELECT option FROM unnest(present.reloptions) option WHERE option ^@ 'fillfactor=') || '{autovacuum_enabled=off}', ', '));
  created := format('tidemark_data.%I', name);
  PERFORM tidemark.make_private(created);
  IF drops IS NOT NULL THEN
    EXECUTE format('ALTER TABLE %s %s', created, drops);
  END IF;
  IF present.oid IS NOT NULL THEN
    EXECUTE format('ALTER TABLE %s OWNER TO %s', created, present.relowner::regrole); -- Its indexes' code runs as that role.
  END IF;
  RETURN created;
END $$;

-- The definitions of the indexes that a generation needs beside its key: the table's own and its users', less those that the
-- source has dropped since its catalog had "before", and those that are new in "after". A keyless table's key may lack a column.
CREATE FUNCTION tidemark_data.wanted_indexes(source_oid int4, generation regclass, twins_key bool, before text[], after text[])
  RETURNS SETOF text LANGUAGE plpgsql AS $$
DECLARE
  holder oid := (SELECT relation FROM tidemark_data.real_table WHERE id = source_oid);
  key oid := tidemark_data.key_of(holder);
  dropped text[] := ARRAY(SELECT tidemark_data.index_shape(unnest(before)) EXCEPT SELECT tidemark_data.index_shape(unnest(after)));
BEGIN
  RETURN QUERY
  SELECT tidemark_data.printed_index(index) FROM tidemark_data.indexes_on(holder)
  WHERE CASE WHEN index = key THEN twins_key AND NOT is_unique AND shape NOT IN (SELECT shape FROM tidemark_data.indexes_on(generation))
    ELSE NOT (is_sources AND shape = ANY (dropped)) END
  UNION ALL
  SELECT listed FROM unnest(after) listed
  WHERE NOT EXISTS (
    SELECT FROM tidemark_data.indexes_on(holder) WHERE is_sources AND shape = tidemark_data.index_shape(listed) AND index IS DISTINCT FROM key);
END $$;

-- An index that fails is built after the takeover, or not at all. The trial is rolled back, since an open transaction with
-- more than 64 subtransactions would slow every reader.
CREATE FUNCTION tidemark_data.index_if_possible(statement text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  BEGIN
    EXECUTE statement;
    RAISE no_data_found;
  EXCEPTION
    WHEN no_data_found THEN NULL;
    WHEN OTHERS THEN RETURN;
  END;
  EXECUTE statement;
END $$;

-- Drops these indexes of a generation, but for its key. Returns whether there were any.
CREATE FUNCTION tidemark_data.drop_hidden_indexes(generation oid, indexes oid[]) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
  names text := array_to_string(array_remove(indexes, tidemark_data.key_of(generation))::regclass[], ', ');
BEGIN
  IF names <> '' THEN
    EXECUTE 'DROP INDEX ' || names;
  END IF;
  RETURN names <> '';
END $$;

-- How a table's rows are laid out. Every row of a generation has all columns, and nothing in a dropped one.
CREATE FUNCTION tidemark_data.row_layout(holder oid) RETURNS text[] LANGUAGE plpgsql AS $$
BEGIN
  RETURN ARRAY(
    SELECT CASE WHEN attisdropped THEN '' ELSE concat_ws(' ', atttypid, atttypmod, attgenerated) END
    FROM pg_attribute WHERE attrelid = holder AND attnum > 0 ORDER BY attnum);
END $$;

-- Each index of the table, with one of the generation's that has the same entries, if there is one left. The key comes first.
CREATE FUNCTION tidemark_data.twin_indexes(holder oid, generation oid) RETURNS TABLE (index oid, twin oid) LANGUAGE plpgsql AS $$
BEGIN
  RETURN QUERY
  WITH described AS (
    SELECT indexrelid, indrelid, indisvalid,
      concat_ws(' ', indkey, indclass, indcollation, tidemark_data.index_shape(tidemark_data.printed_index(indexrelid))) AS entries
    FROM pg_index WHERE indrelid IN (holder, generation)
  ), numbered AS (
    SELECT *, row_number() OVER (PARTITION BY indrelid, entries, indisvalid ORDER BY indexrelid = tidemark_data.key_of(indrelid) DESC) AS number
    FROM described)
  SELECT own.indexrelid, other.indexrelid
  FROM numbered own LEFT JOIN numbered other ON (other.indrelid, other.entries, other.number, true) = (generation, own.entries, own.number, own.indisvalid)
  WHERE own.indrelid = holder;
END $$;

-- As at the end of CLUSTER. A TOAST pointer names its TOAST table, so those change their owners and keep their files.
CREATE FUNCTION tidemark_data.exchange_files(holder oid, generation oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  old_toast oid := (SELECT reltoastrelid FROM pg_class WHERE oid = holder);
  new_toast oid := (SELECT reltoastrelid FROM pg_class WHERE oid = generation);
  pair record;
BEGIN
  FOR pair IN SELECT holder AS own, generation AS other UNION ALL SELECT * FROM tidemark_data.twin_indexes(holder, generation) WHERE twin IS NOT NULL LOOP
    UPDATE pg_class c
    SET (relfilenode, reltablespace, reltoastrelid, relpages, reltuples, relallvisible, relfrozenxid, relminmxid)
      = (o.relfilenode, o.reltablespace, o.reltoastrelid, o.relpages, o.reltuples, o.relallvisible, o.relfrozenxid, o.relminmxid)
    FROM pg_class o WHERE c.oid IN (pair.own, pair.other) AND o.oid IN (pair.own, pair.other) AND o.oid <> c.oid;
  END LOOP;
  UPDATE pg_depend SET refobjid = CASE objid WHEN new_toast THEN holder ELSE generation END
  WHERE (classid, deptype) = ('pg_class'::regclass, 'i') AND objid IN (old_toast, new_toast);
  UPDATE pg_class SET relname = 'pg_toast_retired_' || oid
  WHERE oid = ANY (ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = old_toast) || old_toast);
  UPDATE pg_class c
  SET relname = concat('pg_toast_', holder, CASE relkind WHEN 'i' THEN '_index' END),
    relowner = (SELECT relowner FROM pg_class WHERE oid = holder),
    reloptions = (SELECT reloptions FROM pg_class WHERE oid = old_toast AND c.relkind = 't')
  WHERE oid = ANY (ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = new_toast) || new_toast);
END $$;

-- Comes before the files are exchanged. An index that has no twin is built again in the background. The users' indexes
-- of a table that has just been replaced are waiting for that too, and need not if they have twins.
CREATE FUNCTION tidemark_data.match_generation(source_oid int4, holder regclass, generation regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  waiting record;
  lone oid;
BEGIN
  FOR waiting IN
    SELECT u.*, '_tm_users_' || md5(gen_random_uuid()::text) AS built_as FROM tidemark_data.users_index u
    WHERE object = source_oid AND problem IS NULL AND pg_relation_size(holder) = 0
      AND rejected_at IS DISTINCT FROM (SELECT max(lsn) FROM tidemark.consistent)
      AND definition IN (SELECT tidemark_data.printed_index(indexrelid) FROM pg_index WHERE indrelid = generation)
  LOOP
    PERFORM tidemark_data.index_if_possible(format('CREATE INDEX %I ON %s USING %s', waiting.built_as, holder, waiting.definition));
    PERFORM tidemark_data.finish_users_index(source_oid, waiting.built_as, waiting.name, '');
  END LOOP;
  FOR lone IN SELECT index FROM tidemark_data.twin_indexes(holder, generation) WHERE twin IS NULL LOOP
    IF tidemark_data.is_sources_index(lone) THEN
      PERFORM tidemark_data.unbuild_index(lone);
    ELSE
      PERFORM tidemark_data.put_off_index(source_oid, lone) FROM pg_index WHERE indexrelid = lone AND indisvalid;
      PERFORM tidemark_data.unhook_index(lone), tidemark_data.abandon_index(lone, true);
    END IF;
  END LOOP;
END $$;

-- Gives the table the generation's rows, and retires that. They "replace" the table's if they were committed earlier, and
-- are otherwise this transaction's own, which has emptied the table.
-- Between small tables the rows are copied, for which no reader waits and no snapshot is refused. So they are if the files do
-- not fit the table, or if the server writes no WAL for new files.
CREATE FUNCTION tidemark_data.take_over(source_oid int4, generation regclass, replace bool) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  holder regclass := tidemark_data.real_relation(source_oid);
  has_pages bool := pg_relation_size(holder) > 0;
  lacks_key bool;
BEGIN
  PERFORM tidemark_data.require_key(generation) WHERE tidemark_data.is_small(generation);
  lacks_key := EXISTS (SELECT FROM tidemark_data.missing_key WHERE relation = generation);
  IF current_setting('wal_level') = 'minimal'
    OR tidemark_data.is_small(holder) AND tidemark_data.is_small(generation) AND (replace OR has_pages OR NOT tidemark_data.locks_at_once(holder))
    OR tidemark_data.row_layout(holder) <> tidemark_data.row_layout(generation)
    OR NOT lacks_key AND tidemark_data.key_of(holder) IN (SELECT index FROM tidemark_data.twin_indexes(holder, generation) WHERE twin IS NULL)
    OR lacks_key AND (SELECT indisunique FROM pg_index WHERE indexrelid = (SELECT tidemark_data.key_of(holder))) IS TRUE
  THEN
    PERFORM tidemark_data.discard_rows(source_oid, true) WHERE replace;
    PERFORM tidemark_data.copy_rows(generation, holder);
  ELSE
    EXECUTE format('LOCK ONLY %s, ONLY %s', holder, generation);
    IF lacks_key THEN
      PERFORM tidemark_data.drop_key(source_oid);
      UPDATE tidemark_data.missing_key SET relation = holder WHERE relation = generation;
    END IF;
    PERFORM tidemark_data.match_generation(source_oid, holder, generation);
    PERFORM tidemark_data.exchange_files(holder, generation);
    PERFORM tidemark_data.mark_changed(holder, false) WHERE replace OR has_pages;
    INSERT INTO tidemark_data.upkeep VALUES (source_oid, true, true), (source_oid, false, false);
  END IF;
  INSERT INTO tidemark_data.retired_table VALUES (generation);
END $$;

CREATE FUNCTION tidemark_data.locks_at_once(holder regclass) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('LOCK ONLY %s NOWAIT', holder);
  RETURN true;
EXCEPTION WHEN lock_not_available THEN
  RETURN false;
END $$;

-- A step of a schema change. A resync that has brought no rows has no generation.
CREATE FUNCTION tidemark_data.end_renewal(source_oid int4, is_finished bool) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  filled regclass;
BEGIN
  DELETE FROM tidemark_data.renewal WHERE id = source_oid RETURNING generation INTO filled;
  IF NOT is_finished THEN
    INSERT INTO tidemark_data.retired_table SELECT filled WHERE filled IS NOT NULL;
  ELSIF filled IS NULL THEN
    PERFORM tidemark_data.discard_rows(source_oid, true);
  ELSE
    PERFORM tidemark_data.take_over(source_oid, filled, true);
  END IF;
END $$;

-- ---------- Early columns ----------

-- Gives a table more columns for this transaction alone, which no reader waits for: no other sees them, or the rows that have
-- them. Vacuum is kept out, since it would wait for the table's row in pg_class.
CREATE FUNCTION tidemark_data.add_early_columns(source_oid int4, types text[]) RETURNS void
  LANGUAGE plpgsql SET deadlock_timeout = '10ms' AS $$
DECLARE
  holder regclass := tidemark_data.real_relation(source_oid);
  model text := 'tidemark_data._tm_model_' || md5(gen_random_uuid()::text);
  added pg_attribute;
BEGIN
  EXECUTE format('LOCK ONLY %s IN SHARE UPDATE EXCLUSIVE MODE', holder);
  EXECUTE format('CREATE TABLE %s (%s)', model, (SELECT string_agg(format('c%s %s', n, type), ', ' ORDER BY n) FROM unnest(types) WITH ORDINALITY each(type, n)));
  FOR added IN SELECT * FROM pg_attribute WHERE attrelid = model::regclass AND attnum > 0 ORDER BY attnum LOOP
    added.attrelid := holder;
    added.attnum := (SELECT relnatts + 1 FROM pg_class WHERE oid = holder);
    added.attname := '_tm_early_' || added.attnum;
    WITH counted AS (UPDATE pg_class SET relnatts = added.attnum WHERE oid = holder) INSERT INTO pg_attribute SELECT added.*;
  END LOOP;
  EXECUTE 'DROP TABLE ' || model;
END $$;

CREATE FUNCTION tidemark_data.column_mark(holder oid, number int) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  RETURN (
    SELECT concat_ws(' ', holder, number, atttypid, relfilenode) FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
    WHERE (attrelid, attnum) = (holder, number));
END $$;

-- Comes before the schema changes that add the real columns. Returns what has_columns() has to find after them.
CREATE FUNCTION tidemark_data.remove_early_columns(source_oids int4[]) RETURNS SETOF text LANGUAGE plpgsql AS $$
DECLARE
  early record;
BEGIN
  FOR early IN
    SELECT attrelid, attnum FROM tidemark_data.real_table JOIN pg_attribute ON attrelid = relation
    WHERE id = ANY (source_oids) AND attname ^@ '_tm_early_' ORDER BY attnum DESC
  LOOP
    RETURN NEXT tidemark_data.column_mark(early.attrelid, early.attnum);
    WITH counted AS (UPDATE pg_class SET relnatts = early.attnum - 1 WHERE oid = early.attrelid)
    DELETE FROM pg_attribute WHERE (attrelid, attnum) = (early.attrelid, early.attnum);
  END LOOP;
END $$;

CREATE FUNCTION tidemark_data.has_columns(marks text[]) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  RETURN NOT EXISTS (
    SELECT FROM unnest(marks) mark
    WHERE mark IS DISTINCT FROM tidemark_data.column_mark(split_part(mark, ' ', 1)::oid, split_part(mark, ' ', 2)::int));
END $$;
