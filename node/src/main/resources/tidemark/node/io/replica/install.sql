-- Tidemark's own tables on a copy, as far as both layouts need them. Each layout has an install.sql for the rest.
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

{versions}
{status}
{restore}
{make_private}
GRANT USAGE ON SCHEMA tidemark TO PUBLIC;
GRANT SELECT ON tidemark.consistent, tidemark.serving, tidemark.progress, tidemark.tags TO PUBLIC;
GRANT EXECUTE ON FUNCTION tidemark.guard, tidemark.readable, tidemark.lsn, tidemark.floor, tidemark.is_long_transaction,
  tidemark.refuse_newer_plan, tidemark.consistent_lsn, tidemark.offset_of_lsn, tidemark.database_version, tidemark.kept_its_name TO PUBLIC;
