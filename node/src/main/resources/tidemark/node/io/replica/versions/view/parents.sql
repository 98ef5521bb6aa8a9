-- How a parent gains and loses partitions on a single server or a head, without ending its readers.

-- Whether a reader keeps a table's view, and it could be left to that reader. A user's own object could not be led to
-- its successor meanwhile.
CREATE FUNCTION tidemark_data.may_step_aside(name text) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
  view regclass := to_regclass(name);
BEGIN
  IF NOT current_setting('is_superuser')::bool OR NOT EXISTS (SELECT FROM tidemark_data.followed WHERE relation = view AND kind = 'TABLE') THEN
    RETURN false;
  END IF;
  RETURN NOT tidemark_data.try_lock(view) AND NOT tidemark_data.is_built_on('VIEW', view);
END $$;

-- Leaves the view to its readers, and puts one in its place that refuses, and has no grants yet.
CREATE FUNCTION tidemark_data.step_aside(name text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  old regclass := to_regclass(name);
  successor text := regexp_replace(tidemark_data.suspension(old), '^CREATE OR REPLACE', 'CREATE');
BEGIN
  UPDATE tidemark_data.followed f SET made = NULL, due_at = 0 FROM tidemark_data.followed_users_of('VIEW', old) dependent
  WHERE (f.object, f.kind) = (dependent.object, dependent.kind);
  PERFORM tidemark_data.spend('VIEW', old);
  EXECUTE successor;
  UPDATE tidemark_data.followed SET relation = to_regclass(name) WHERE relation = old;
  INSERT INTO tidemark.replaced_views
  SELECT old, coalesce(tidemark_data.first_unshown(NULL), tidemark.lsn() + 1);
END $$;

-- See Attachments. A table was a member from "since" up to "until", which is zero while it is one. The rows of one that
-- has left meet the condition "within", and are found by "storage".
-- A parent's row for itself has the floor, and in "until" its last change.
CREATE TABLE tidemark_data.attached (
  parent int4, member int4, since int8 NOT NULL, until int8 NOT NULL DEFAULT 0, within text, storage jsonb,
  PRIMARY KEY (parent, member));

-- For a change after which the parent's view can show no earlier LSN.
CREATE FUNCTION tidemark_data.raise_floor(id int4, lsn int8) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  DELETE FROM tidemark_data.attached WHERE parent = id;
  INSERT INTO tidemark_data.attached VALUES (id, id, lsn, lsn);
END $$;

-- Records the members that a commit adds and takes away. Returns false if the view cannot show earlier LSNs: a member that
-- it had before is "altered", one comes back, or one may have missed changes.
CREATE FUNCTION tidemark_data.change_members(id int4, lsn int8, gained int4[], altered int4[], leaving jsonb, columns text[])
  RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
  shown int8 := (SELECT since FROM tidemark_data.followed WHERE (object, kind) = (id, 'TABLE'));
BEGIN
  IF (shown <= lsn) IS NOT TRUE THEN
    RETURN false;
  ELSIF NOT EXISTS (SELECT FROM tidemark_data.attached WHERE (parent, member) = (id, id) AND until BETWEEN shown AND lsn) THEN
    IF tidemark_data.first_unshown(id) IS NOT NULL THEN
      RETURN false; -- An older release has made that change.
    END IF;
    PERFORM tidemark_data.raise_floor(id, shown);
  END IF;
  IF EXISTS (SELECT FROM tidemark_data.attached WHERE parent = id AND member = ANY (gained))
    OR NOT altered <@ (gained || ARRAY(SELECT member FROM tidemark_data.attached WHERE parent = id AND member <> id AND since = lsn))
    OR EXISTS (
      SELECT FROM jsonb_to_recordset(leaving) each(member int4)
      WHERE member = id OR member IN (SELECT relation FROM tidemark_data.quarantine)) THEN
    RETURN false;
  END IF;
  UPDATE tidemark_data.attached SET until = lsn WHERE (parent, member) = (id, id);
  INSERT INTO tidemark_data.attached SELECT id, unnest(gained), lsn;
  INSERT INTO tidemark_data.attached
  SELECT id, member, 0, lsn, within, jsonb_build_object(
      'versions', versions::oid, 'until', lsn,
      'files', (SELECT jsonb_object_agg(inhrelid, pg_relation_filenode(inhrelid)) FROM pg_inherits WHERE inhparent = versions),
      'types', (SELECT jsonb_object_agg(attnum, concat(atttypid, ' ', atttypmod)) FROM pg_attribute WHERE attrelid = versions AND attname = ANY (columns)),
      'columns', ARRAY(
        SELECT attnum FROM unnest(columns || ARRAY['_tm_from', '_tm_to']) WITH ORDINALITY each(name, place)
        JOIN pg_attribute ON (attrelid, attname) = (versions, name::name) ORDER BY place))
  FROM jsonb_to_recordset(leaving) each(member int4, versions regclass, within text)
  ON CONFLICT (parent, member) DO UPDATE SET (until, within, storage) = (excluded.until, excluded.within, excluded.storage);
  RETURN true;
END $$;

-- The rows for a view that is about to be made. Each costs its readers a little, so it keeps the last 100 commits that
-- added members, and the last 4 members that left.
CREATE FUNCTION tidemark_data.attachments(id int4, lsn int8) RETURNS SETOF tidemark_data.attached LANGUAGE plpgsql AS $$
DECLARE
  shown int8 := (SELECT since FROM tidemark_data.followed WHERE (object, kind) = (id, 'TABLE'));
  floor int8 := greatest(
    (SELECT DISTINCT since FROM tidemark_data.attached WHERE parent = id ORDER BY 1 DESC OFFSET 100 LIMIT 1),
    (SELECT until FROM tidemark_data.attached WHERE parent = id AND member <> id ORDER BY 1 DESC OFFSET 4 LIMIT 1), 0);
BEGIN
  IF NOT EXISTS (SELECT FROM tidemark_data.attached WHERE (parent, member) = (id, id) AND until BETWEEN shown AND lsn) THEN
    DELETE FROM tidemark_data.attached WHERE parent = id;
  END IF;
  DELETE FROM tidemark_data.attached WHERE parent = id AND member <> id AND greatest(since, until) <= floor;
  UPDATE tidemark_data.attached SET since = greatest(since, floor), until = lsn WHERE (parent, member) = (id, id);
  RETURN QUERY SELECT * FROM tidemark_data.attached WHERE parent = id ORDER BY member;
END $$;
