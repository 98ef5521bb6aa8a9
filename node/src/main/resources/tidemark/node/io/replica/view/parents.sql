-- How a parent gains and loses partitions on a single server, without ending its readers.

-- Whether a reader keeps a table's view, and it could be left to that reader. A user's own object could not be led to
-- its successor meanwhile.
CREATE FUNCTION tidemark_data.may_step_aside(name text) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
  view regclass := to_regclass(name);
BEGIN
  IF NOT current_setting('is_superuser')::bool OR NOT EXISTS (SELECT FROM tidemark_data.followed WHERE relation = view AND kind = 'TABLE') THEN
    RETURN false;
  END IF;
  RETURN NOT tidemark_data.try_lock(view) AND NOT EXISTS (
    SELECT FROM tidemark_data.users_of('VIEW', view) dependent
    WHERE NOT EXISTS (SELECT FROM tidemark_data.followed WHERE relation = dependent OR routine = dependent OR type = dependent)
      AND NOT EXISTS (SELECT FROM tidemark_data.spent WHERE dependent IN (relation::oid, routine::oid, type::oid)));
END $$;

-- Leaves the view to its readers, and puts one in its place that refuses, and has no grants yet.
CREATE FUNCTION tidemark_data.step_aside(name text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  old regclass := to_regclass(name);
  successor text := regexp_replace(tidemark_data.suspension(old), '^CREATE OR REPLACE', 'CREATE');
BEGIN
  UPDATE tidemark_data.followed f SET made = NULL, due_at = 0 FROM tidemark_data.followed_users_of('VIEW', old) dependent
  WHERE (f.object, f.kind) = (dependent.object, dependent.kind);
  PERFORM tidemark_data.move_aside('VIEW', old);
  EXECUTE successor;
  UPDATE tidemark_data.followed SET relation = to_regclass(name) WHERE relation = old;
  INSERT INTO tidemark_data.spent (relation) VALUES (old);
  INSERT INTO tidemark.replaced_views VALUES (old, tidemark.lsn() + 1);
END $$;

-- See Attachments. A parent's row for itself has the floor. Any other change deletes them all.
CREATE TABLE tidemark_data.attached (parent int4, member int4, since int8 NOT NULL, PRIMARY KEY (parent, member));

-- Records the members that the catalogs which are about to be shown have added, and returns the parent's rows. There
-- are none without new members, or if those catalogs are of several commits, between which it may have had yet other members.
CREATE FUNCTION tidemark_data.attach(id int4, members int4[]) RETURNS TABLE (member int4, since int8) LANGUAGE plpgsql AS $$
#variable_conflict use_column
DECLARE
  shown int8 := (SELECT since FROM tidemark_data.followed WHERE (object, kind) = (id, 'TABLE'));
  commits int8[] := ARRAY(SELECT DISTINCT lsn FROM tidemark_data.catalog c WHERE NOT c.shown AND id = ANY (touched));
  forgotten int8;
BEGIN
  IF (cardinality(members) > 0 AND cardinality(commits) = 1 AND commits[1] > shown) IS NOT TRUE THEN
    DELETE FROM tidemark_data.attached WHERE parent = id;
    RETURN;
  ELSIF shown IS DISTINCT FROM (SELECT max(since) FROM tidemark_data.attached WHERE parent = id) THEN
    DELETE FROM tidemark_data.attached WHERE parent = id;
    INSERT INTO tidemark_data.attached VALUES (id, id, shown);
  END IF;
  INSERT INTO tidemark_data.attached SELECT id, unnest(members), commits[1];
  SELECT DISTINCT since INTO forgotten FROM tidemark_data.attached WHERE parent = id ORDER BY 1 DESC OFFSET 100 LIMIT 1;
  DELETE FROM tidemark_data.attached WHERE parent = id AND member <> id AND since <= forgotten;
  UPDATE tidemark_data.attached SET since = forgotten WHERE (parent, member) = (id, id) AND since < forgotten;
  RETURN QUERY SELECT member, since FROM tidemark_data.attached WHERE parent = id;
END $$;
