{schemas}
COMMENT ON SCHEMA tidemark_data IS 'Tidemark''s storage. Its tables hold unpublished rows: read the views instead.';

-- One row. "setup" stays null until the initial sync is complete; "attempt" fences earlier attempts at it.
-- "with_all_shards" says that the last attempt was begun for all of the site's shards, to fill them from one snapshot.
CREATE TABLE tidemark_data.setup (
  id text NOT NULL, attempt int NOT NULL, place text, queues int8, setup text, format int NOT NULL DEFAULT {format},
  with_all_shards bool NOT NULL DEFAULT false);

-- One row, for "resync --all" (see FullResyncRequest).
CREATE TABLE tidemark_data.full_resync AS
  SELECT false AS requested, false AS by_operator, 0::int8 AS floor, NULL::text AS previous, 0::int8 AS previous_queues,
    NULL::text AS made_in, NULL::text AS source_run, 0::int8 AS source_limit;

-- One row (see StoredAdmissions).
CREATE TABLE tidemark_data.admissions AS SELECT NULL::text AS list, 0::int8 AS filled_by;

-- One row: the LSN of a pause that the source could not note, or 0 (see PauseOnCopies).
CREATE TABLE tidemark_data.pause AS SELECT 0::int8 AS lsn;

-- The number by which an operator has last vouched for the queues (see OperatorsWord).
CREATE SEQUENCE tidemark_data.vouched;

-- One row: where a gate last found this database. A restored backup has its original's (see ClonedReplicaCheck).
CREATE TABLE tidemark_data.fed_at AS SELECT NULL::text AS location;

-- The copies of this site that a promotion has fenced without this one (see PromotedPeers).
CREATE TABLE tidemark_data.promoted_peer (location text PRIMARY KEY);

-- One row (see StoredRowLimits).
CREATE TABLE tidemark_data.row_limits AS SELECT 0::int8 AS queues, 0::int8 AS attempt, NULL::text AS limits;

-- During a sync: the types that have been created and are not yet in its catalog (see TypeBuilder).
CREATE TABLE tidemark_data.uncatalogued_type (name text NOT NULL);

-- One row, for heads. "collected" is the LSN below which row versions may have been removed. "fence" is the epoch of
-- the one head that may read. "examined" is the LSN as of which "last_whole" is complete. "sweep_is_due" is
-- set while objects that were kept are yet to be dropped. If the head with that epoch is the site's only one,
-- "only_head" has its EndlessLease, and "reopens" its address if apply nodes may reopen it. On a single server,
-- "site_nodes" are those that may; see site_node. Only an operator makes that empty, to say that the former ones are gone.
-- "rebuilt_at" is what a rebuild set "collected" to, until the collector gets there: the site may not have published it.
CREATE TABLE tidemark_data.shard AS
  SELECT 0::int8 AS collected, 0::int8 AS fence, NULL::timestamptz AS fenced_at_start, NULL::oid[] AS fenced_in,
    0::int8 AS examined, false AS sweep_is_due, 0::int8 AS rebuilt_at,
    NULL::text AS only_head, NULL::text AS reopens, NULL::text[] AS site_nodes;

-- For each closed table, the storage that has all its rows as of an earlier LSN (see LastWholeRows).
CREATE TABLE tidemark_data.last_whole (relation int4 PRIMARY KEY, lsn int8 NOT NULL, storage regclass NOT NULL);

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

-- One row, once the initial sync is complete: the consistent LSN. Updating it makes whole transactions visible on all
-- channels at once. If the site "waits" for closed tables, all channels may be durably applied beyond it, up to
-- "durable_lsn". While the copy is current, no LSN above "unwaited_lsn" was published from it at which the source had a
-- closed table.
CREATE TABLE tidemark.consistent (
  lsn int8 NOT NULL, micros int8 NOT NULL, writer xid8 NOT NULL DEFAULT pg_current_xact_id(),
  durable_lsn int8 NOT NULL DEFAULT 0, durable_micros int8 NOT NULL DEFAULT 0, waits bool NOT NULL DEFAULT false,
  gate_term int4 NOT NULL DEFAULT 0, unwaited_lsn int8 NOT NULL DEFAULT 0) WITH (vacuum_truncate = off);
CREATE INDEX ON tidemark.consistent (writer);

-- Whether this transaction is restoring the database from a dump. It has had no error, so when it comes to refresh the
-- users' materialized views it has all the dump's rows.
CREATE FUNCTION tidemark.is_own_restore() RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  RETURN NOT current_setting('check_function_bodies')::bool AND EXISTS (
    SELECT FROM pg_type WHERE oid = to_regtype('tidemark.consistent') AND xmin = pg_current_xact_id_if_assigned()::xid);
END $$;
GRANT EXECUTE ON FUNCTION tidemark.is_own_restore TO PUBLIC;

-- An old snapshot keeps hundreds of versions of that row for each second of its life. The index on "writer", the id of
-- the updating transaction, leads every snapshot, old or new, straight to the one that it sees.
CREATE FUNCTION tidemark.lsn() RETURNS int8 LANGUAGE plpgsql STABLE PARALLEL SAFE SET enable_sort = off AS $$
DECLARE
  seen int8;
BEGIN
  SELECT lsn INTO seen FROM tidemark.consistent
  WHERE writer OPERATOR(pg_catalog.<) pg_catalog.pg_snapshot_xmax(pg_catalog.pg_current_snapshot()) ORDER BY writer DESC
  LIMIT 1;
  IF NOT FOUND THEN
    SELECT lsn INTO seen FROM tidemark.consistent WHERE tidemark.is_own_restore(); -- Its writer is another server's.
  END IF;
  RETURN CASE WHEN current_setting('tidemark.as_of', true) <> '' OR current_setting('tidemark.confirmed', true) IS NOT NULL
    THEN tidemark.as_of_lsn(seen) ELSE seen END;
END $$;

{readable}
CREATE FUNCTION tidemark.database_version() RETURNS xid LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  RETURN (SELECT xmin FROM pg_database WHERE datname = current_database());
END $$;

-- While a database had another name, a clone may have shown readers more. A rename changes its row in pg_database, but
-- so does a GRANT. No database is renamed while it has a session, so one that stays connected can tell them apart.
CREATE FUNCTION tidemark.kept_its_name(version xid, witness int) RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  IF version = tidemark.database_version() THEN
    RETURN true;
  END IF;
  RETURN EXISTS (
    SELECT FROM pg_stat_get_activity(witness)
    WHERE datid = (tidemark.incarnation())[1] AND application_name IN ('tidemark publish', 'tidemark reopen'));
END $$;

-- Holds the server's start time once it has proved that it has all that was ever published; see holds_here().
-- A crash empties an unlogged table, and any other restart changes the start time.
CREATE UNLOGGED TABLE tidemark.serving (since timestamptz NOT NULL, made_in oid[] DEFAULT tidemark.incarnation(),
  version xid DEFAULT tidemark.database_version(), witness int NOT NULL DEFAULT pg_backend_pid());

-- The same for a copy behind a head, which has no readers of its own. While all copies of a shard have this row, the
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

-- On a single server: the apply nodes that name its site, each with the session and server start that wrote the row.
-- They vouch for the server when it restarts without a gate; see ServerReopener.
CREATE UNLOGGED TABLE tidemark_data.site_node (node text PRIMARY KEY, since timestamptz NOT NULL, pid int NOT NULL,
  allows_publishing bool NOT NULL, published int8, made_in oid[] DEFAULT tidemark.incarnation());

-- Each channel's ChannelProgress. "epoch" and "commits" are the expected values of a worker's compare-and-set; see
-- advance(). The key grows with every update, so the newest version is found at once, however many an old snapshot
-- keeps.
CREATE TABLE tidemark_data.channel (
  channel int, epoch int8, commits int8,
  applied_lsn int8, applied_micros int8, ordinal int8, resolved_lsn int8, resolved_micros int8,
  frames int8, bytes int8, watermark_lsn int8, watermark_micros int8, item int, passed int8, attempt int8,
  digest int8, passed_digest int8, unnoted_after int8, unnoted_up_to int8, unnoted_sum int8,
  PRIMARY KEY (channel, applied_lsn, commits)
) WITH (vacuum_truncate = off);

-- The finished pieces of a sync from the source, so that it can resume (see FinishedPieces). A negative "piece" is an
-- index.
CREATE TABLE tidemark_data.piece (
  source_table int, piece int, stamp text, slot text, lsn int8, horizon int8, rows int8, places bytea, stale int8[],
  PRIMARY KEY (source_table, piece)
);

-- Chunks of transactions that are still open on the source. Those of channel -3 are SpentChunks.
CREATE TABLE tidemark_data.stage (
  channel int, stream int8, number int8, newest_savepoint int NOT NULL,
  rolled_back int NOT NULL DEFAULT 2147483647, changes bytea NOT NULL,
  PRIMARY KEY (channel, stream, number)
) WITH (vacuum_truncate = off);
ALTER TABLE tidemark_data.stage ALTER changes SET STORAGE EXTERNAL;

-- Fragments of large values, until their row is written. "name" is derived from the content, so storing a fragment
-- twice does no harm.
CREATE TABLE tidemark_data.fragment (
  name text COLLATE "C" NOT NULL, start int NOT NULL, bytes bytea NOT NULL, _tm_to int8 NOT NULL);
ALTER TABLE tidemark_data.fragment ALTER bytes SET STORAGE EXTERNAL;
CREATE INDEX ON tidemark_data.fragment (name, start);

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

-- For promotion: the source's defaults, constraints, views and so on, as read from time to time (see
-- DefinitionReading).
CREATE TABLE tidemark.definitions (
  lsn int8 PRIMARY KEY, unchanged_until int8 NOT NULL, seen_micros int8 NOT NULL, body text NOT NULL,
  snapshot text NOT NULL);

-- The definitions that each DDL command has changed, which came with its commit (see SchemaChange.Redefined).
-- "position" is the report's place in the WAL.
CREATE TABLE tidemark_data.redefinition (
  lsn int8, position int8, transaction int8 NOT NULL, report text NOT NULL, PRIMARY KEY (lsn, position));

-- Also for promotion: the values of the source's sequences when its WAL had reached "lsn". At most one row.
CREATE TABLE tidemark_data.sequences (one bool PRIMARY KEY DEFAULT true, lsn int8 NOT NULL, body text NOT NULL);

-- The catalog as of each commit that changed it (see CatalogVersions and CatalogStore).
-- "revert" is the SQL that takes the storage back to the previous catalog, until the commit is published.
-- "renewed" lists the tables that got new storage, and "touched" those whose views have to be recreated.
-- "shown": the views have the names and columns of the last catalog for which this is true.
-- "source" is empty, unless this copy could not create all of the source's catalog and holds a reduced one.
-- "catalog" is empty if it can be computed by applying "schema_change" to the previous row.
-- "advanced": a large schema change takes several transactions, each with a row. In all rows but the last, this counts
-- the tables that have been changed so far.
CREATE TABLE tidemark_data.catalog (
  number int8 PRIMARY KEY, lsn int8 NOT NULL, catalog text NOT NULL,
  revert text NOT NULL DEFAULT '', renewed int4[] NOT NULL DEFAULT '{}', touched int4[] NOT NULL DEFAULT '{}',
  shown bool NOT NULL DEFAULT true,
  source text NOT NULL DEFAULT '', schema_change text NOT NULL DEFAULT '', stamp int8 NOT NULL DEFAULT 0,
  advanced int NOT NULL DEFAULT 0);
CREATE INDEX ON tidemark_data.catalog (number) WHERE NOT shown;

-- Has a row while a site that waits for closed tables leaves views on the storage of an earlier catalog (see
-- ViewDeferral).
CREATE TABLE tidemark_data.view_deferral (pending bool PRIMARY KEY);

-- The last barrier at which each channel has arrived, and how many consecutive barriers begin there (see
-- StagedChanges.Arrive). In the row of channel -1, "made" lists the barriers whose schema changes were made last, and
-- that all channels may pass.
CREATE TABLE tidemark_data.arrival (channel int PRIMARY KEY, barrier int8, run_length int, made int8[]);

CREATE FUNCTION tidemark.guard(floor int8 DEFAULT 0) RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  IF EXISTS (
      SELECT FROM tidemark.serving
      WHERE tidemark.holds_here(since, made_in) AND tidemark.kept_its_name(version, witness) OR tidemark.is_own_restore()) THEN
    PERFORM tidemark.require_followed(above, below) FROM tidemark.unfollowed;
    PERFORM tidemark.admit_role(name) FROM tidemark.doubtful_role;
    PERFORM tidemark.refuse_former_owner(role, heir) FROM tidemark.former_owners;
    PERFORM tidemark.refuse_text_search(kind, name) FROM tidemark.unlike_text_search LIMIT 1;
    PERFORM tidemark.refuse_replaced_views() FROM tidemark.replaced_views WHERE now() <= noticed LIMIT 1;
    RETURN CASE WHEN tidemark.lsn() OPERATOR(pg_catalog.>=) floor THEN true ELSE tidemark.refuse_newer_plan() END;
  ELSIF EXISTS (SELECT FROM tidemark.consistent) THEN
    RAISE 'the replica is catching up' USING ERRCODE = '40001',
      DETAIL = 'The server has restarted or its database was altered, and it has not yet proved that it holds all that was published.',
      HINT = 'Try again shortly. If this lasts, see "tidemark status".';
  END IF;
  RAISE 'the replica has no consistent state yet' USING ERRCODE = '40001',
    DETAIL = 'Tidemark is still copying the existing rows.',
    HINT = 'Try again later. "tidemark status" shows the progress.';
END $$;

{freed_names}
-- In PL/pgSQL, so that no user's view depends on the table, which a restore has to drop.
CREATE FUNCTION tidemark.offset_of_lsn() RETURNS numeric LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  RETURN coalesce((TABLE tidemark.lsn_offset), 0); -- A snapshot from before an upgrade sees no row.
END $$;

-- It may run SET to confirm a cut-off, which not even the leader of a parallel query can.
CREATE FUNCTION tidemark.consistent_lsn() RETURNS pg_lsn LANGUAGE plpgsql STABLE PARALLEL UNSAFE AS $$
BEGIN
  RETURN CASE WHEN tidemark.guard() THEN '0/0'::pg_lsn + tidemark.confirm(tidemark.lsn()) + tidemark.offset_of_lsn() END;
END $$;

-- Each channel's position. A channel with no part above the consistent LSN counts as being at that LSN, however old its
-- last part is. A channel that was loaded from a snapshot has reached the snapshot's LSN, although its stored resolved
-- LSN has to stay below the gate.
CREATE VIEW tidemark.progress AS
SELECT channel,
       '0/0'::pg_lsn + greatest(applied_lsn, lsn, durable_lsn) AS applied_lsn,
       'epoch'::timestamptz + greatest(applied_micros, micros, durable_micros) * interval '1 microsecond' AS applied_at,
       ordinal,
       '0/0'::pg_lsn + greatest(resolved_lsn, applied_lsn, lsn, durable_lsn) AS resolved_lsn
FROM tidemark_data.channel, tidemark.consistent;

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

{status}
{restore}
{make_private}
GRANT USAGE ON SCHEMA tidemark TO PUBLIC;
GRANT SELECT ON tidemark.consistent, tidemark.serving, tidemark.progress, tidemark.tags TO PUBLIC;
GRANT EXECUTE ON FUNCTION tidemark.guard, tidemark.readable, tidemark.lsn, tidemark.floor, tidemark.is_long_transaction,
  tidemark.refuse_newer_plan, tidemark.consistent_lsn, tidemark.offset_of_lsn, tidemark.database_version, tidemark.kept_its_name TO PUBLIC;
