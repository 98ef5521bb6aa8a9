-- Checks and foreign keys. The extension writes rows past them, and they are added without a scan.

-- Whether the source's table is partitioned, and this one only has children; see RealTable.partitionBy.
CREATE FUNCTION tidemark_data.only_inherits(target oid) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM tidemark_data.followed JOIN pg_class c ON c.oid = relation
    WHERE relation = target AND relkind = 'r' AND wanted -> 'parts' -> 0 ->> 'kind' = 'PARTITIONED');
END $$;

CREATE FUNCTION tidemark_data.declare_constraint(f tidemark_data.followed, p tidemark_data.part) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
  here pg_constraint;
BEGIN
  SELECT * INTO here FROM pg_constraint WHERE (conrelid, contypid, conname) = (f.parts_of, 0, p.name::name);
  IF FOUND AND here.contype = lower(left(p.kind, 1))::"char" THEN
    UPDATE pg_constraint SET conislocal = true
    WHERE oid = here.oid AND contype = 'c' AND NOT conislocal AND pg_get_constraintdef(oid) = p.definition;
    RETURN true;
  ELSIF p.kind = 'CHECK' AND f.doubted IS NOT NULL AND f.doubted = md5(f.wanted::text) THEN
    RETURN false;
  ELSIF p.kind = 'CHECK' THEN
    RETURN tidemark_data.make_part(f, p);
  ELSIF tidemark_data.only_inherits(f.parts_of) OR tidemark_data.only_inherits(to_regclass(p.mentions[1])) THEN
    RETURN false;
  END IF;
  -- A partition has its part of a parent's key from that parent, but perhaps under another name.
  SELECT * INTO here FROM pg_constraint c
  WHERE conrelid = f.parts_of AND contype = 'f' AND conparentid <> 0 AND pg_get_constraintdef(oid) = p.definition
    AND NOT f.wanted -> 'parts' @> jsonb_build_array(jsonb_build_object('kind', p.kind, 'name', conname));
  IF FOUND THEN
    UPDATE pg_constraint SET conname = p.name WHERE oid = here.oid;
    RETURN true;
  ELSIF EXISTS (
      SELECT FROM pg_partition_ancestors(f.parts_of) JOIN tidemark_data.followed above ON relation = relid
      WHERE relid <> f.parts_of AND above.wanted -> 'parts' @> jsonb_build_array(jsonb_build_object('kind', p.kind, 'definition', p.definition))
        AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = relid AND pg_get_constraintdef(oid) = p.definition)) THEN
    RETURN false;
  ELSIF NOT EXISTS (SELECT FROM tidemark_data.real_table WHERE relation = to_regclass(p.mentions[1])) THEN
    RETURN false; -- It refers to a table that is not replicated.
  END IF;
  PERFORM tidemark_data.make_part(f, p);
  PERFORM tidemark_data.make_due(ARRAY(SELECT relid FROM pg_partition_tree(f.parts_of) WHERE level > 0));
  RETURN true;
END $$;

-- A step of a SchemaScript, for a table that DDL has altered without a report. That may have dropped a check, by which
-- the planner would leave out rows, and the table can reopen before a reading has shown it. So the checks are held back
-- until the table's definitions differ from those of this batch. make_parts() puts their digest into "doubted".
CREATE FUNCTION tidemark_data.doubt_checks(source_oid int4) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE tidemark_data.followed SET doubted = '', due_at = 0 WHERE (object, kind) = (source_oid, 'TABLE');
  PERFORM tidemark_data.shed('pg_constraint', id) FROM unnest(ARRAY(
    SELECT oid FROM pg_constraint WHERE conrelid = (SELECT tidemark_data.real_relation(source_oid)) AND contype = 'c' AND conislocal)) id;
END $$;

-- Removes a key or a foreign key from the catalogs, with its triggers and its parts on partitions. Dropping a foreign
-- key would lock out the readers of both tables.
CREATE FUNCTION tidemark_data.forget_constraint(forgotten oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  gone pg_constraint;
  triggers oid[];
BEGIN
  PERFORM tidemark_data.forget_constraint(oid) FROM pg_constraint WHERE conparentid = forgotten;
  DELETE FROM pg_constraint WHERE oid = forgotten RETURNING * INTO gone;
  WITH deleted AS (DELETE FROM pg_trigger WHERE tgconstraint = forgotten RETURNING oid) SELECT array_agg(oid) INTO triggers FROM deleted;
  DELETE FROM pg_depend WHERE classid = 'pg_trigger'::regclass AND objid = ANY (triggers);
  DELETE FROM pg_depend WHERE (classid, objid) = ('pg_constraint'::regclass, forgotten);
  DELETE FROM pg_depend WHERE (refclassid, refobjid) = ('pg_constraint'::regclass, forgotten);
  DELETE FROM pg_description WHERE (objoid, classoid) = (forgotten, 'pg_constraint'::regclass);
  UPDATE pg_class SET relname = relname WHERE oid IN (gone.conrelid, gone.confrelid); -- Makes every session read them again.
  PERFORM tidemark_data.note_shed(gone.conrelid);
END $$;

CREATE FUNCTION tidemark_data.root_constraint(part oid) RETURNS oid LANGUAGE plpgsql AS $$
BEGIN
  RETURN coalesce((SELECT tidemark_data.root_constraint(conparentid) FROM pg_constraint WHERE oid = part AND conparentid <> 0), part);
END $$;

-- The foreign keys that refer to a table. pg_constraint has no index for that.
CREATE FUNCTION tidemark_data.keys_into(target oid) RETURNS SETOF oid LANGUAGE plpgsql AS $$
BEGIN
  RETURN QUERY SELECT DISTINCT objid FROM pg_depend
  WHERE (refclassid, refobjid, classid, deptype) = ('pg_class'::regclass, target, 'pg_constraint'::regclass, 'n')
    AND (SELECT confrelid FROM pg_constraint WHERE oid = objid) = target;
END $$;

-- Comes before a table loses all its rows. The keys are made again with the commit.
CREATE FUNCTION tidemark_data.shed_keys_into(target oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM tidemark_data.shed('pg_constraint', tidemark_data.keys_into(target));
END $$;

-- Comes before a table gets a parent. PostgreSQL requires the parent's checks of it, and builds what indexes it lacks.
CREATE FUNCTION tidemark_data.prepare_child(child regclass, above regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  inherited record;
BEGIN
  FOR inherited IN
    SELECT oid, conname, pg_get_constraintdef(oid) AS definition FROM pg_constraint WHERE conrelid = above AND contype = 'c' AND NOT connoinherit
  LOOP
    PERFORM tidemark_data.shed(tableoid, oid) FROM pg_constraint
    WHERE (conrelid, conname) = (child, inherited.conname) AND pg_get_constraintdef(oid) <> inherited.definition;
    IF NOT EXISTS (SELECT FROM pg_constraint WHERE (conrelid, conname) = (child, inherited.conname)) THEN
      PERFORM tidemark_data.run_on(child, format('ALTER TABLE %s ADD CONSTRAINT %I %s', child, inherited.conname, inherited.definition), wanted)
      FROM tidemark_data.followed WHERE relation = above;
    END IF;
  END LOOP;
  IF (SELECT relkind FROM pg_class WHERE oid = above) = 'p' THEN
    PERFORM tidemark_data.shed(classid, objid) FROM pg_depend
    WHERE (refclassid, refobjid, classid, deptype) = ('pg_class'::regclass, child, 'pg_class'::regclass, 'i') AND refobjsubid > 0; -- Identities.
    -- PostgreSQL would validate the parent's foreign keys on a table that has rows, or lock out readers to merge them.
    PERFORM tidemark_data.shed(tableoid, oid) FROM pg_constraint
    WHERE contype = 'f' AND (
      conrelid = child AND EXISTS (SELECT FROM pg_constraint WHERE conrelid = above AND contype = 'f')
      OR conrelid = above AND (pg_relation_size(child) > 0 OR (SELECT relhassubclass FROM pg_class WHERE oid = child)));
    PERFORM tidemark_data.prepare_indexes(child, above);
  END IF;
  PERFORM tidemark_data.make_due(ARRAY[child]::oid[]);
END $$;

-- Comes when a partition is marked as detached. What it had from its parent is made again as its own.
CREATE FUNCTION tidemark_data.release_child(child regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  tree oid[] := ARRAY(SELECT relid FROM pg_partition_tree(child));
BEGIN
  PERFORM tidemark_data.forget_constraint(c.oid)
  FROM (SELECT oid FROM pg_constraint WHERE conrelid = child AND contype = 'f' UNION SELECT tidemark_data.keys_into(child)) found
    JOIN pg_constraint c USING (oid) JOIN pg_constraint above ON above.oid = c.conparentid
  WHERE c.conrelid = child AND above.conrelid <> child OR c.confrelid = child AND above.confrelid <> child;
  PERFORM tidemark_data.unhook_index(indexrelid) FROM pg_index WHERE indrelid = child;
  UPDATE pg_attribute SET attidentity = '' WHERE attrelid = ANY (tree) AND attidentity <> '' AND current_setting('server_version_num')::int >= 170000;
  PERFORM tidemark_data.make_due(ARRAY[child]::oid[]);
END $$;
