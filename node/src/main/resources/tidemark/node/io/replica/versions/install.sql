-- Tidemark's own objects that only row versions need: for undo, for moved rows, for shards, and for the views' owner.

-- For a table that another shard has quarantined: the storage that keeps its row versions of the LSN just before.
-- Storage that has been retired keeps those of all LSNs from one "onward".
CREATE TABLE tidemark_data.spared (
  relation int4 NOT NULL, lsn int8, storage regclass, onward bool, PRIMARY KEY (storage, lsn, onward));

-- What the copy held before it was last emptied, until its new state is published (see FormerState). At most one row.
-- It can give any LSN from "lowest" to "resolved". If "whole", its site waited, and no table is closed at one of those.
CREATE TABLE tidemark_data.former (setup text NOT NULL, lowest int8 NOT NULL, resolved int8 NOT NULL,
  collected int8 NOT NULL, examined int8 NOT NULL, whole bool NOT NULL DEFAULT false);

-- The rows that Tidemark's own tables had then, as text.
CREATE TABLE tidemark_data.former_row (relation text NOT NULL, body text NOT NULL);

-- Its tables of versions, types, collations and retired schemas, with the names that they had then.
CREATE TABLE tidemark_data.former_object (kind text NOT NULL, object oid NOT NULL, name text NOT NULL);

-- Like tidemark.serving, for a copy behind a head, which has no readers of its own. While all copies of a shard have this row, the
-- highest of their LSNs bounds what the site has published, and a head that restarts need reach no more than that.
-- "copies" says how many those are: once one has been taken out of the file, the others bound nothing.
CREATE UNLOGGED TABLE tidemark_data.shard_is_current (
  since timestamptz NOT NULL, copies int NOT NULL, made_in oid[] DEFAULT tidemark.incarnation());

-- The fence as heads see it. An old disk has an old one, whose head may hold its lease for a few seconds more. So after
-- a start it is null, and refuses every head, until a gate has raised it again or that lease must have expired.
-- In a restored dump it is null until a gate has raised it, since the rows may not all be there yet.
CREATE VIEW tidemark_data.trusted_fence AS
SELECT CASE WHEN (fenced_at_start = pg_postmaster_start_time() OR pg_postmaster_start_time() < now() - interval '3.3 s')
              AND fenced_in = tidemark.incarnation() THEN fence END AS fence
FROM tidemark_data.shard;

-- The fence if it cannot be from an old disk, and otherwise null. See is_vouched_for() on a head.
CREATE VIEW tidemark_data.fresh_fence AS
SELECT CASE WHEN fenced_at_start = pg_postmaster_start_time() AND fenced_in = tidemark.incarnation()
              AND to_regclass('tidemark.promotion') IS NULL THEN fence END AS fence
FROM tidemark_data.shard;

-- Rows whose key has changed, until the channel of the new key inserts them. "columns" holds results of
-- handover_value(). "commit_micros" is the time that the present queues give the update's commit, or zero.
CREATE TABLE tidemark_data.handover (handover int8 PRIMARY KEY, _tm_to int8 NOT NULL, columns text[] NOT NULL,
  commit_micros int8 NOT NULL DEFAULT 0);

-- The moved row that a channel has long been waiting for. It counts while "commits" is the channel's. See AwaitedRow.
CREATE TABLE tidemark_data.awaited_row (channel int PRIMARY KEY, commits int8 NOT NULL, handover int8 NOT NULL,
  commit_lsn int8 NOT NULL);

-- The keys that a batch inserted, until it is published. With the undo tables, they name every row
-- above the consistent LSN, so that going back to it needs no scan.
CREATE TABLE tidemark_data.inserted (_tm_to int8 NOT NULL, keys bytea NOT NULL) WITH (vacuum_truncate = off);
ALTER TABLE tidemark_data.inserted ALTER keys SET STORAGE EXTERNAL;

-- Has a row while a site that waits for closed tables leaves views on the storage of an earlier catalog (see
-- ViewDeferral).
CREATE TABLE tidemark_data.view_deferral (pending bool PRIMARY KEY);

-- The last barrier at which each channel has arrived, and how many consecutive barriers begin there (see
-- StagedChanges.Arrive). In the row of channel -1, "made" lists the barriers whose schema changes were made last, and
-- that all channels may pass.
CREATE TABLE tidemark_data.arrival (channel int PRIMARY KEY, barrier int8, run_length int, made int8[]);

CREATE FUNCTION tidemark_data.advance(progress text[], applied_before int8[], lock_wait text) RETURNS void
  LANGUAGE plpgsql AS $$
DECLARE
  done int8;
BEGIN
  lock_wait := set_config('lock_timeout', lock_wait, true);
  UPDATE tidemark_data.channel c
    SET
      (commits, applied_lsn, applied_micros, ordinal, resolved_lsn, resolved_micros,
       frames, bytes, watermark_lsn, watermark_micros, item, passed, attempt, digest, passed_digest,
       unnoted_after, unnoted_up_to, unnoted_sum)
        = (
          n.commits, n.applied_lsn, n.applied_micros, n.ordinal, n.resolved_lsn, n.resolved_micros,
          n.frames, n.bytes, n.watermark_lsn, n.watermark_micros, n.item, n.passed, n.attempt, n.digest, n.passed_digest,
          n.unnoted_after, n.unnoted_up_to, n.unnoted_sum)
  FROM unnest(progress::tidemark_data.channel[]) WITH ORDINALITY n,
    LATERAL (
      SELECT ctid AS tid FROM tidemark_data.channel
      WHERE channel = n.channel AND applied_lsn = applied_before[n.ordinality] AND commits = n.commits - 1
      LIMIT 1) stored
  -- IS TRUE hides "commits" from the key's index, all of which the planner would read for it when it expects few rows.
  WHERE c.ctid = stored.tid AND (c.epoch = n.epoch AND c.commits = n.commits - 1) IS TRUE;
  GET DIAGNOSTICS done = ROW_COUNT;
  IF done <> cardinality(progress) THEN
    RAISE 'another worker has moved this channel' USING ERRCODE = 'TM001';
  END IF;
END $$;

-- Vacuum finds undo empty whenever its table has been quiet for a second. The planner then prices a scan of undo's
-- whole index like one probe, and a join does that scan for each of its rows, while undo fills again: it may never end.
-- So this sets the statistics to one row per page. Before PostgreSQL 18, only a superuser can do that.
CREATE FUNCTION tidemark_data.inflate_row_estimate(undo regclass) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  seen record;
BEGIN
  SELECT relname::text, relpages INTO seen FROM pg_class WHERE oid = undo AND relpages > 1 AND reltuples < relpages;
  IF NOT FOUND THEN
    RETURN;
  END IF;
  EXECUTE format('LOCK %s IN SHARE UPDATE EXCLUSIVE MODE NOWAIT', undo);
  IF current_setting('server_version_num')::int >= 180000 THEN
    PERFORM pg_restore_relation_stats(
      'schemaname', 'tidemark_data'::text, 'relname', seen.relname, 'reltuples', seen.relpages::real);
  ELSIF has_table_privilege('pg_class', 'UPDATE') THEN
    UPDATE pg_class SET reltuples = relpages WHERE oid = undo;
  END IF;
END $$;

CREATE FUNCTION tidemark_data.refuse(name text, relation int4) RETURNS boolean
  LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  PERFORM tidemark.not_quarantined(name, ARRAY[relation]);
  RAISE 'a shard cannot serve this snapshot' USING ERRCODE = '40001',
    DETAIL = 'The shard is behind, the snapshot is older than the retention, or the head has been replaced.',
    HINT = 'Try again. A transaction of several statements needs REPEATABLE READ. '
      'A table with money needs the shard''s lc_monetary.';
END $$;

-- The guard columns of shard-view.sql. Not truly IMMUTABLE: that makes the planner call them. postgres_fdw has each of
-- its queries planned anew, under the snapshot that it runs with. Use them nowhere else: a kept plan would keep them.
CREATE FUNCTION tidemark_data.lowest_planning(since int8) RETURNS int8 LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  -- Only two views of tidemark_portions can be joined here, and the head may have lost conditions on the way (see
  -- no-remote-join.sql). postgres_fdw gives a table an alias only in a join, and quotes names if the reader says so.
  IF starts_with(current_query(), 'DECLARE ')
    AND current_query() COLLATE "C" ~ 'tidemark_data"?[.]"?shard_[0-9a-f_]+"? r[0-9]' THEN
    RAISE 'a shard does not join tables' USING ERRCODE = '0A000',
      DETAIL = 'postgres_fdw can lose conditions of a join that it sends to a shard.',
      HINT = 'Join the tables by their own names. In tidemark.fan_out(), do not use NOT MATERIALIZED.';
  END IF;
  RETURN (SELECT greatest(collected, since) FROM tidemark_data.shard);
END $$;

CREATE FUNCTION tidemark_data.highest_planning(id int4) RETURNS int8 LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
  consistent int8 := tidemark.lsn();
BEGIN
  RETURN (
    SELECT least(consistent, min(lsn) - 1)
    FROM (
      SELECT relation, lsn FROM tidemark.quarantined
      UNION ALL SELECT relation, lsn FROM tidemark_data.retiring WHERE versions::text ^@ 'tidemark_data.') ends
    WHERE relation = id
    HAVING consistent IS NOT NULL);
END $$;

CREATE FUNCTION tidemark_data.fence_planning() RETURNS int8 LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN (SELECT fence FROM tidemark_data.trusted_fence);
END $$;

-- The planner gets here unless it has found the guard true, so also if it could not decide it. Only a head's request
-- for an estimate is let through: it has no parameters, and returns no rows.
CREATE TYPE tidemark_data.refused AS (name text, relation int4);
CREATE FUNCTION tidemark_data.refuse_planning(refused tidemark_data.refused) RETURNS int4
  LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  IF starts_with(current_query(), 'EXPLAIN SELECT ') THEN
    RETURN 0;
  END IF;
  RETURN tidemark_data.refuse(refused.name, refused.relation)::int4;
END $$;

-- A head can send no function of ours, but it can send a cast. It declares the column as "char", which reads any text
-- and has a built-in cast to int4.
CREATE CAST (tidemark_data.refused AS int4) WITH FUNCTION tidemark_data.refuse_planning;

-- What a head reads of a table that this shard could not create.
CREATE FUNCTION tidemark_data.refuse_rows(name text, relation int4) RETURNS SETOF record LANGUAGE plpgsql STABLE AS $$
BEGIN
  PERFORM tidemark_data.refuse(name, relation);
END $$;

-- Indexes the rows of a keyless table by their text, which every type has. The settings make the result the same for
-- whoever rebuilds such an index.
CREATE FUNCTION tidemark_data.digest(record) RETURNS int8 LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE
  {text_format} SET quote_all_identifiers = off AS $$
BEGIN
  RETURN hashtextextended($1::text COLLATE "C", 0);
END $$;

-- A large value, as it is written between the quotes of a row literal.
CREATE FUNCTION tidemark_data.large_value(wanted text, length int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  whole bytea := (
    SELECT string_agg(bytes, '')
    FROM (
      SELECT DISTINCT ON (start) bytes FROM tidemark_data.fragment WHERE name = wanted COLLATE "C"
      ORDER BY start) each_once);
BEGIN
  IF octet_length(whole) IS DISTINCT FROM length THEN
    RAISE 'a large value has % of its % bytes', coalesce(octet_length(whole), 0), length USING ERRCODE = 'TM002';
  END IF;
  RETURN replace(replace(convert_from(whole, 'UTF8') COLLATE "C", '\', '\\'), '"', '""');
END $$;

-- Joins segments into row literals. The first character of a segment gives its kind:
-- ( begins a new literal;
-- a double quote continues the current literal;
-- @ is followed by "length name", and stands for the large value of that name in the fragment table.
CREATE FUNCTION tidemark_data.assemble(segments text[]) RETURNS text[] LANGUAGE plpgsql STRICT AS $$
DECLARE
  segment text;
  literals text[] := '{}';
BEGIN
  FOREACH segment IN ARRAY segments LOOP
    IF ascii(segment) = ascii('(') THEN
      literals := literals || segment;
      CONTINUE;
    ELSIF ascii(segment) = ascii('@') THEN
      segment := tidemark_data.large_value(split_part(segment, ' ', 2), substr(split_part(segment, ' ', 1), 2)::int);
    END IF;
    literals[cardinality(literals)] := literals[cardinality(literals)] || segment;
  END LOOP;
  RETURN literals;
END $$;

-- Encodes a value for the handover table. A small value becomes "=" followed by the value. A large one is stored as
-- fragments, and becomes "@length name".
CREATE FUNCTION tidemark_data.handover_value(value text, name text, until int8) RETURNS text
  LANGUAGE plpgsql STRICT AS $$
DECLARE
  whole bytea;
BEGIN
  IF octet_length(value) < 262144 THEN
    RETURN '=' || value;
  END IF;
  whole := convert_to(value, 'UTF8');
  INSERT INTO tidemark_data.fragment SELECT name, start, substr(whole, start + 1, 262144), until
  FROM generate_series(0, octet_length(whole) - 1, 262144) start;
  RETURN format('@%s %s', octet_length(whole), name);
END $$;

-- SELECT ... FOR SHARE would skip each row that a worker changes meanwhile, and hold the workers up. PostgreSQL refuses
-- it if the view's owner may not update the table. Any role can give up that privilege (table.sql) but a superuser,
-- whose views therefore go to a role that can only read, and that no one logs in as.
-- It is known by its setting; see has_trusted_owner().
CREATE FUNCTION tidemark_data.has_views_role() RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM pg_db_role_setting
    WHERE pg_get_userbyid(setrole) = 'tidemark_views' AND 'tidemark.owns_views=on' = ANY (setconfig));
END $$;

-- A dump does not bring the role along, so this is not only for the installation.
CREATE FUNCTION tidemark_data.make_views_role() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF to_regrole('tidemark_views') IS NULL THEN
    BEGIN
      CREATE ROLE tidemark_views NOLOGIN IN ROLE pg_read_all_data;
      ALTER ROLE tidemark_views SET tidemark.owns_views = on;
    EXCEPTION WHEN duplicate_object OR unique_violation THEN
      NULL; -- Another session of this server has just made it.
    END;
  END IF;
  IF NOT tidemark_data.has_views_role() THEN
    RAISE 'the role tidemark_views on the replica is not Tidemark''s; rename or drop it' USING ERRCODE = '42501';
  END IF;
  -- Our role may cease to be a superuser, and could then not alter its views; see DemotedRole. So it leaves itself one
  -- function of the bootstrap superuser's (10), who stays one. That function uses nothing outside pg_catalog.
  IF (SELECT oid FROM pg_roles WHERE rolname = current_user) = 10 OR EXISTS (
      SELECT FROM pg_proc
      WHERE (proname, pronamespace, proowner) = ('take_view_back', 'tidemark_data'::regnamespace, 10) AND prosecdef) THEN
    RETURN;
  END IF;
  BEGIN
    DROP FUNCTION IF EXISTS tidemark_data.take_view_back(regclass); -- A restore can have given it another owner.
    CREATE FUNCTION tidemark_data.take_view_back(view regclass) RETURNS void LANGUAGE plpgsql SECURITY DEFINER
      SET search_path = pg_catalog, pg_temp AS $body$
    DECLARE
      heir oid := (SELECT oid FROM pg_roles WHERE rolname = session_user);
      owner oid := (SELECT relowner FROM pg_class WHERE oid = view AND relkind = 'v');
    BEGIN
      IF owner = heir OR owner IS NULL THEN
        RETURN;
      ELSIF (pg_has_role(heir, (SELECT nspowner FROM pg_namespace WHERE nspname = 'tidemark_data'), 'USAGE')
          AND NOT pg_has_role(heir, 'pg_write_all_data', 'USAGE')
          AND owner IN (SELECT setrole FROM pg_db_role_setting WHERE 'tidemark.owns_views=on' = ANY (setconfig))) IS NOT TRUE THEN
        RAISE 'the role % may not take the view %', session_user, view USING ERRCODE = '42501';
      END IF;
      EXECUTE format('ALTER VIEW %s OWNER TO SESSION_USER', view);
      -- The owner of two schemas can have swapped them, so that the name was that of another view.
      IF NOT EXISTS (SELECT FROM pg_class WHERE oid = view AND relowner = heir AND xmin = pg_current_xact_id()::xid) THEN
        RAISE 'the view % was changed by another session', view USING ERRCODE = '55P03';
      END IF;
    END $body$;
    EXECUTE format('ALTER FUNCTION tidemark_data.take_view_back OWNER TO %I', pg_get_userbyid(10));
    REVOKE ALL ON FUNCTION tidemark_data.take_view_back FROM PUBLIC;
    GRANT EXECUTE ON FUNCTION tidemark_data.take_view_back TO CURRENT_USER;
  EXCEPTION WHEN duplicate_function OR unique_violation THEN
    NULL; -- Another session has just made it.
  END;
END $$;
SELECT tidemark_data.make_views_role() WHERE current_setting('is_superuser')::bool;

CREATE FUNCTION tidemark_data.forbid_row_locks(view regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('is_superuser')::bool THEN
    PERFORM tidemark_data.make_views_role();
    EXECUTE format('ALTER VIEW %s OWNER TO tidemark_views', view);
  END IF;
END $$;

{tags}
{storage}

-- For the status: the LSNs and the epoch that a shard would serve to a head, whatever the table.
CREATE VIEW tidemark_data.served AS
SELECT collected AS lowest, tidemark.lsn() AS highest, trusted_fence.fence
FROM tidemark_data.shard, tidemark_data.trusted_fence;

-- For the status: the relations whose views refuse a reader below the LSN. A change does not count if it has left a
-- shard's earlier view in working order (see end-shard-view.sql).
CREATE VIEW tidemark_data.changed AS
SELECT relation, lsn
FROM (
    SELECT relation, lsn, count(*) AS changes FROM tidemark_data.catalog, unnest(touched) relation
    WHERE shown OR NOT EXISTS (SELECT FROM tidemark_data.view_deferral)
    GROUP BY relation, lsn) made
  LEFT JOIN (
    SELECT split_part(relname, '_', 3) AS source_oid, description, count(DISTINCT v.oid) AS views
    FROM pg_depend d JOIN pg_rewrite r ON r.oid = d.objid JOIN pg_class v ON v.oid = ev_class
      JOIN pg_description note ON (note.classoid, note.objoid) = (v.tableoid, v.oid)
    WHERE (d.classid, d.refclassid) = ('pg_rewrite'::regclass, 'pg_proc'::regclass)
      AND d.refobjid = to_regproc('tidemark_data.lowest_planning') AND relnamespace = to_regnamespace('tidemark_data')
    GROUP BY 1, 2) kept ON source_oid = relation::oid::text AND description = 'retired at ' || lsn
WHERE changes > coalesce(views, 0);
