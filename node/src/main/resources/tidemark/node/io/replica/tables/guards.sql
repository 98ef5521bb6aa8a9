-- How the extension's guards learn what the bookkeeping knows.

-- The extension lets readers in while tidemark.serving has a valid row, whichever session has written that.
CREATE FUNCTION tidemark_data.follow_serving() RETURNS trigger LANGUAGE plpgsql SET tidemark.writer = on AS $$
BEGIN
  IF NOT EXISTS (
      SELECT FROM tidemark.serving WHERE tidemark.holds_here(since, made_in) AND tidemark.kept_its_name(version, witness)) THEN
    PERFORM tidemark_data.unvouch();
  ELSIF tg_op = 'INSERT' THEN
    PERFORM tidemark_data.vouch();
  END IF;
  RETURN NULL;
END $$;
CREATE TRIGGER follow_serving AFTER INSERT OR DELETE OR TRUNCATE ON tidemark.serving
  EXECUTE FUNCTION tidemark_data.follow_serving();
ALTER TABLE tidemark.serving ENABLE ALWAYS TRIGGER follow_serving;

-- A partitioned table has no access method, which is what refuses readers if the library has not been preloaded.
CREATE FUNCTION tidemark_data.guard_parent() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  PERFORM tidemark_data.add_tripwire(new.relation) FROM pg_class WHERE oid = new.relation AND relkind = 'p';
  RETURN NULL;
END $$;
CREATE TRIGGER guard_parent AFTER INSERT ON tidemark_data.real_table FOR EACH ROW EXECUTE FUNCTION tidemark_data.guard_parent();
ALTER TABLE tidemark_data.real_table ENABLE ALWAYS TRIGGER guard_parent;

-- The extension calls this for each table that a statement names, if that table's row in guarded_table "asks", or the
-- row of relation 0 does. "reader" is the role whose privileges count: the current one, or the owner of a view.
CREATE FUNCTION tidemark.admit(named regclass, reader oid) RETURNS void LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
DECLARE
  limited tidemark.real_tables;
BEGIN
  PERFORM tidemark.guard();
  IF EXISTS (SELECT FROM tidemark.quarantined) THEN
    PERFORM tidemark.not_quarantined(named::text, ARRAY(
      WITH RECURSIVE below(member) AS (
        SELECT named::oid UNION SELECT inhrelid FROM pg_inherits JOIN below ON inhparent = member WHERE NOT inhdetachpending)
      SELECT id FROM below JOIN tidemark.real_tables ON relation = member));
  END IF;
  SELECT * INTO limited FROM tidemark.real_tables WHERE relation = named AND asks;
  PERFORM tidemark.admit_reader(limited, reader) WHERE FOUND;
END $$;

-- The extension calls this before a function that searches text, while the row of relation 0 "asks".
CREATE FUNCTION tidemark.admit_search() RETURNS bool LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  PERFORM tidemark.refuse_text_search(kind, name) FROM tidemark.unlike_text_search LIMIT 1;
  RETURN true;
END $$;

-- Has the extension ask about every table while tidemark.guard() or a quarantine may refuse some reader. That makes each
-- statement slower, and is rare. The lock orders two sessions, of which one adds a doubt and the other removes one.
CREATE FUNCTION tidemark_data.note_doubts() RETURNS trigger LANGUAGE plpgsql SET tidemark.writer = on AS $$
DECLARE
  asked bool := (SELECT asks FROM tidemark_data.guarded_table WHERE relation = 0::regclass FOR UPDATE);
BEGIN
  IF asked <> (
      EXISTS (TABLE tidemark.unfollowed) OR EXISTS (TABLE tidemark.former_owners) OR EXISTS (TABLE tidemark.unlike_text_search)
      OR EXISTS (TABLE tidemark.replaced_views) OR EXISTS (TABLE tidemark.extra_memberships) OR EXISTS (TABLE tidemark.quarantined)
      OR EXISTS (
        SELECT FROM tidemark.source_roles
        WHERE server_started <> pg_postmaster_start_time() AND (
          EXISTS (SELECT FROM jsonb_each(memberships) WHERE NOT key ^@ 'pg_' AND NOT value ? 'set')
          OR (cardinality(unsettled) > 0 OR unset IS NOT NULL) AND to_regrole(quote_ident(name)) IS NOT NULL))) THEN
    UPDATE tidemark_data.guarded_table SET asks = NOT asked WHERE relation = 0::regclass;
  ELSIF tg_relid = 'tidemark.source_roles'::regclass THEN
    UPDATE tidemark_data.guarded_table SET asks = asks WHERE false; -- Sessions forget whom they have admitted.
  END IF;
  RETURN NULL;
END $$;

DO $$
DECLARE
  watched regclass;
BEGIN
  FOREACH watched IN ARRAY '{tidemark.unfollowed, tidemark.former_owners, tidemark.unlike_text_search, tidemark.replaced_views,
      tidemark.extra_memberships, tidemark.source_roles, tidemark_data.quarantine}'::regclass[] LOOP
    EXECUTE format(
      'CREATE TRIGGER note_doubts AFTER INSERT OR UPDATE OR DELETE ON %1$s FOR EACH ROW EXECUTE FUNCTION tidemark_data.note_doubts();'
      'ALTER TABLE %1$s ENABLE ALWAYS TRIGGER note_doubts', watched);
  END LOOP;
END $$;

-- Real tables have no earlier row versions. These two take the place of the functions of the layout "versions".
CREATE FUNCTION tidemark.refuse_the_past() RETURNS int8 LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  RAISE 'a site with the layout "tables" keeps no cut-offs and no pins' USING ERRCODE = '0A000',
    HINT = E'Run RESET tidemark.as_of. For cut-offs, add a site on an empty database: put these lines into the configuration, '
      'and run "tidemark reload".\n[sites.books]\nreplica = "postgresql://HOST/DATABASE"\nlayout = "versions"';
END $$;

CREATE OR REPLACE FUNCTION tidemark.find_cutoff(wanted text, consistent int8) RETURNS int8
  LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  RETURN tidemark.refuse_the_past();
END $$;

CREATE OR REPLACE FUNCTION tidemark.pin() RETURNS pg_lsn LANGUAGE plpgsql AS $$
BEGIN
  RETURN '0/0'::pg_lsn + tidemark.refuse_the_past();
END $$;
