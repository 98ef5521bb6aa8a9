-- Installs a head. A head finds the shard of a text key by hashing its bytes, and rows were routed by their bytes in
-- UTF-8.
DO $$ BEGIN
  IF current_setting('server_encoding') NOT IN ('UTF8', 'SQL_ASCII') THEN
    RAISE 'a head''s database must have the encoding UTF8, and this one has %', current_setting('server_encoding');
  END IF;
END $$;

CREATE EXTENSION IF NOT EXISTS postgres_fdw SCHEMA pg_catalog;
{schemas}
-- One row. "source" is the source's catalog, and "catalog" is as much of it as this head could create.
-- "reader_limit" is the connection limit that Tidemark has set. In "shut_down", an operator names a former head that is gone.
-- "plan" is the routing plan that its foreign tables follow. "resynced_at" is the LSN of the last resync of all tables.
CREATE TABLE tidemark_data.head AS SELECT {replicator}::text AS replicator, {queues}::int8 AS queues,
  {format} AS format, 0::int8 AS since, {catalog}::text AS catalog, {catalog}::text AS source, -1 AS reader_limit,
  NULL::text AS shut_down, false AS lags, {plan}::text AS plan, 0::int8 AS resynced_at;

-- While the head "lags": the views whose names placeholders have taken. See HeadMigrator.lagBehind().
-- "held" is the name with its schema.
CREATE TABLE tidemark_data.hidden_view (view regclass PRIMARY KEY, name name NOT NULL, held text NOT NULL);

-- The servers of this site that were found promoted (see PromotedPeers).
CREATE TABLE tidemark_data.promoted_peer (location text PRIMARY KEY);

-- Planning asks the shards for estimates, which fixes their snapshots. Under READ COMMITTED the head
-- would then take a newer one to run the statement, with an LSN that the shards' do not reach.
-- A dump lacks the setting, so this is not only for the installation. An operator's own choice stays.
CREATE FUNCTION tidemark_data.set_isolation_level() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT EXISTS (
    SELECT FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase, unnest(setconfig) setting
    WHERE datname = current_database() AND setrole = 0 AND setting ^@ 'default_transaction_isolation=') THEN
    EXECUTE format('ALTER DATABASE %I SET default_transaction_isolation = %L', current_database(), 'repeatable read');
  END IF;
END $$;
DO $$ BEGIN
  EXECUTE format('ALTER DATABASE %I RESET default_transaction_isolation', current_database());
  PERFORM tidemark_data.set_isolation_level();
END $$;

-- One row. "epoch" identifies the last period in which this head was the active one; the shards' fence must equal it.
-- That period can outlast a gate leader, so "gate_token" is a second fencing token, which shuts out earlier leaders.
-- "mismatched" lists the relations whose views on this head do not match the schema at "lsn"; see matches_lsn().
CREATE TABLE tidemark.consistent WITH (vacuum_truncate = off) AS
SELECT 0::int8 AS lsn, 0::int8 AS micros, 0::int8 AS epoch, 0::int8 AS gate_token, ARRAY[]::int4[] AS mismatched;

-- The lease's clock, in seconds. Setting the time of day back must not revive a lease, so it is the
-- system's uptime. Where that cannot be read, serve() takes no lease that ends.
DO $$ BEGIN
  EXECUTE 'CREATE FUNCTION tidemark.uptime() RETURNS float8 LANGUAGE sql SECURITY DEFINER '
      'SET search_path = pg_catalog, pg_temp RETURN '
    || CASE
      WHEN pg_read_file('/proc/uptime', 0, 64, true) IS NULL THEN 'extract(epoch FROM clock_timestamp())'
      ELSE 'split_part(pg_read_file(''/proc/uptime'', 0, 64), '' '', 1)::float8' END;
END $$;

-- A server's owner could point it elsewhere, and so be sent the shard's password.
CREATE FUNCTION tidemark_data.require_own_server(server name) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT (SELECT pg_has_role(srvowner, current_user, 'USAGE') FROM pg_foreign_server WHERE srvname = server) THEN
    RAISE 'the foreign server % belongs to another role on the head; rename or drop it', server USING ERRCODE = '42710';
  END IF;
END $$;

-- The copies' views of these names, together. The rows are in foreign tables that inherit from them (observed.sql).
CREATE TABLE tidemark_data.served (lowest int8, highest int8, fence int8);
CREATE TABLE tidemark_data.changed (relation int4, lsn int8);
CREATE TABLE tidemark_data.locked_on_shards (name text);
CREATE TABLE tidemark_data.kept_on_shards (
  name text, lsn int8, created_at timestamptz, expires_at timestamptz, ended int8, lost text, bytes int8, changed int4[]);

-- Closes this session's connection to a server. The extension's own name for it may be in a schema that a user controls.
CREATE FUNCTION tidemark_data.disconnect(server text) RETURNS boolean LANGUAGE C STRICT
  AS '$libdir/postgres_fdw', 'postgres_fdw_disconnect';

{servers}

-- A restore can leave two rows; see schemas.sql. A reader then has to get as far as the guard.
CREATE FUNCTION tidemark.lsn() RETURNS int8 LANGUAGE plpgsql STABLE AS $$
DECLARE
  seen int8 := (SELECT lsn FROM tidemark.consistent LIMIT 1);
BEGIN
  RETURN CASE WHEN current_setting('tidemark.as_of', true) <> '' OR current_setting('tidemark.confirmed', true) IS NOT NULL
    THEN tidemark.as_of_lsn(seen) ELSE seen END;
END $$;

{readable}

-- Has a row while the head may answer readers, as on a copy. Here the row is a lease, because a head that is cut off
-- together with some copies cannot be fenced on those. "lease" stays the same when it is renewed.
CREATE UNLOGGED TABLE tidemark.serving (
  since timestamptz NOT NULL, until float8 NOT NULL, lease int8 NOT NULL, made_in oid[] DEFAULT tidemark.incarnation());

-- The latest lease, and its end in milliseconds. No snapshot hides a sequence, so an old one learns of renewals here.
-- They are logged, since a power loss before the first checkpoint would leave an unlogged one unreadable.
CREATE SEQUENCE tidemark.lease;
CREATE SEQUENCE tidemark.lease_end;

-- At most one row: for each copy of the site in that epoch, a foreign table on its fresh_fence.
CREATE TABLE tidemark_data.witnesses (epoch int8 NOT NULL, tables text[] NOT NULL);

CREATE FOREIGN TABLE tidemark.fence (fence int8) SERVER tidemark_0
  OPTIONS (schema_name 'tidemark_data', table_name 'trusted_fence');
CREATE VIEW tidemark.fenced AS
SELECT (SELECT fence FROM tidemark.fence) IS DISTINCT FROM (SELECT epoch FROM tidemark.consistent) AS fenced;

-- Whether every copy of the site still has this head's epoch. No other head can have answered then, so this one needs
-- no lease, and hence no gate (see FenceWitnesses). The copies are asked once in a transaction, which proves nothing
-- for a later snapshot.
CREATE FUNCTION tidemark.is_vouched_for() RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER
  SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  witness regclass;
  vouches boolean;
BEGIN
  IF current_setting('transaction_isolation') ^@ 'read ' THEN
    RETURN false;
  END IF;
  -- Each transaction that holds this lock has a second connection to every copy. Together they may take those that
  -- the head's sessions leave, and half of those that ReaderLimit keeps for Tidemark.
  PERFORM FROM tidemark_data.witnesses;
  IF EXISTS (
    SELECT FROM pg_database d
    WHERE datname = current_database() AND datconnlimit >= 0 AND datconnlimit + 10 < pg_stat_get_db_numbackends(d.oid)
      + (SELECT count(*) FROM pg_locks WHERE database = d.oid AND relation = 'tidemark_data.witnesses'::regclass)) THEN
    RETURN false;
  END IF;
  FOR witness IN SELECT unnest(tables) FROM tidemark_data.witnesses JOIN tidemark.consistent USING (epoch) LOOP
    EXECUTE format('SELECT fence = (SELECT epoch FROM tidemark.consistent) FROM %s', witness) INTO vouches;
    EXIT WHEN vouches IS NOT TRUE;
  END LOOP;
  RETURN vouches IS TRUE;
EXCEPTION WHEN OTHERS THEN
  RETURN false;
END $$;

-- PostgreSQL lets superusers past the database's connection limit, and each would keep a connection to the copies.
-- So only the oldest sessions may read, and Tidemark's own, for which ReaderLimit leaves room.
CREATE FUNCTION tidemark.require_room(sessions int) RETURNS void LANGUAGE plpgsql STABLE SECURITY DEFINER
  SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT current_setting('application_name') ^@ 'tidemark ' AND sessions <= (
    SELECT count(*) FROM pg_stat_get_activity(NULL) other, pg_stat_get_activity(pg_backend_pid()) own
    WHERE other.datid = own.datid AND other.backend_type = 'client backend' AND other.backend_start < own.backend_start) THEN
    RAISE 'too many connections for database "%"', current_database() USING ERRCODE = '53300',
      DETAIL = 'Each session on a head keeps a connection to the copies, so its connection limit binds superusers too.',
      HINT = 'Use fewer sessions, or raise max_connections on the copies.';
  END IF;
END $$;

CREATE FUNCTION tidemark.guard(floor int8 DEFAULT 0) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE
  -- Nothing says when the snapshot was taken, only that it was before now. So its lease must still be running.
  moment float8 := tidemark.uptime();
  -- Read before the lease's number, since serve() writes it after that.
  renewed boolean := pg_sequence_last_value('tidemark.lease_end') > moment * 1000;
BEGIN
  IF NOT current_setting('array_nulls')::boolean THEN
    RAISE 'a head cannot be read with array_nulls = off' USING ERRCODE = '0A000',
      DETAIL = 'The head would take a null element in a shard''s answer for the text NULL.',
      HINT = 'Run SET array_nulls = on.';
  END IF;
  PERFORM tidemark.require_room(datconnlimit) FROM pg_catalog.pg_database
  WHERE datname = current_database() AND datconnlimit > 0 AND datconnlimit < pg_stat_get_db_numbackends(oid);
  PERFORM tidemark.require_followed(above, below) FROM tidemark.unfollowed;
  PERFORM tidemark.admit_role(name) FROM tidemark.doubtful_role;
  PERFORM tidemark.refuse_former_owner(role, heir) FROM tidemark.former_owners;
  PERFORM tidemark.refuse_text_search(kind, name) FROM tidemark.unlike_text_search LIMIT 1;
  PERFORM tidemark.refuse_replaced_views() FROM tidemark.replaced_views WHERE now() <= noticed LIMIT 1;
  IF EXISTS (
    SELECT FROM tidemark.serving
    WHERE tidemark.holds_here(since, made_in)
      AND (until > moment OR renewed AND until > '-Infinity' AND lease = pg_sequence_last_value('tidemark.lease'))) THEN
    RETURN CASE WHEN tidemark.lsn() >= floor THEN true ELSE tidemark.refuse_newer_plan() END;
  END IF;
  IF EXISTS (
    SELECT FROM tidemark.serving
    WHERE tidemark.holds_here(since, made_in) AND until > '-Infinity'
      AND pg_sequence_last_value('tidemark.lease_end') > 1 AND lease = pg_sequence_last_value('tidemark.lease')) THEN
    IF tidemark.is_vouched_for() THEN
      RETURN CASE WHEN tidemark.lsn() >= floor THEN true ELSE tidemark.refuse_newer_plan() END;
    END IF;
  END IF;
  RAISE 'this head is not serving' USING ERRCODE = '40001',
    DETAIL = 'Another head is the active one, or this one has not yet reached all that was published.',
    HINT = 'Try again, on the next head. If this lasts, see "tidemark status".';
END $$;

-- Not truly IMMUTABLE: that makes the planner call it before it asks any shard. So a spare head refuses
-- at once, whatever has become of the copies that it points at. The views call guard() again as they run.
CREATE FUNCTION tidemark.guard_planning() RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN tidemark.guard();
END $$;

-- An asynchronous Append loses rows if it is scanned again, or a savepoint ends, while a fetch is under way. Only the
-- union of fan_out() is safe from both. The planner calls this for any other view, before it chooses.
CREATE FUNCTION tidemark.scan_in_turn() RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN CASE WHEN current_setting('enable_async_append')::boolean THEN tidemark.disable_async_append() ELSE true END;
END $$;

-- Only a volatile function may run SET, and a reader may lack the right to call set_config().
CREATE FUNCTION tidemark.disable_async_append() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  SET LOCAL enable_async_append = off;
  RETURN true;
END $$;

-- Called by the planner, like guard_planning(). An older snapshot may still use a copy that the head has stopped
-- reading, and that lacks the table's new definition.
CREATE FUNCTION tidemark.readable_planning(name text, since int8) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  IF tidemark.lsn() OPERATOR(pg_catalog.<) since THEN
    PERFORM tidemark.guard(); -- A spare head's LSN does not advance, which says nothing about the table.
  END IF;
  RETURN tidemark.readable(name, since);
END $$;

-- A head skips intermediate catalogs, and its schema can be ahead of its LSN. A view that is the same before and after
-- such a step is not made again, and yet is wrong for an LSN within it: two tables may have swapped their names and
-- swapped them back. So every LSN is published together with the relations whose views do not fit it.
CREATE FUNCTION tidemark.matches_lsn(name text, relation int4) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF (SELECT relation <> ALL (mismatched) FROM tidemark.consistent LIMIT 1) THEN
    RETURN CASE WHEN current_setting('tidemark.as_of', true) <> '' THEN tidemark.matches_cutoff(name, relation) ELSE true END;
  END IF;
  RAISE 'table % has been changed since this snapshot', name
    USING ERRCODE = '40001',
      DETAIL = 'The head already has a later schema than that of its consistent LSN.',
      HINT = 'Try again, in a new transaction.';
END $$;

-- Called by the planner, like guard_planning().
CREATE FUNCTION tidemark.matches_lsn_planning(name text, relation int4) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN tidemark.matches_lsn(name, relation);
END $$;

CREATE FUNCTION tidemark.consistent_lsn() RETURNS pg_lsn LANGUAGE plpgsql STABLE AS $$
BEGIN
  PERFORM tidemark.guard();
  IF (SELECT fenced FROM tidemark.fenced) THEN
    RAISE 'this head has been replaced' USING ERRCODE = '40001', HINT = 'Try again, on the next head.';
  END IF;
  RETURN '0/0'::pg_lsn + tidemark.confirm(tidemark.lsn()) + coalesce((TABLE tidemark.lsn_offset), 0);
END $$;

-- Makes this head a spare. Its sessions become read-only, so that clients with target_session_attrs=read-write skip it.
CREATE FUNCTION tidemark_data.stand_by(active_epoch int8) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM FROM tidemark.consistent WHERE epoch < active_epoch FOR UPDATE;
  IF FOUND THEN
    DELETE FROM tidemark.serving;
    PERFORM setval('tidemark.lease_end', 1); -- No apply node reopens it now.
    EXECUTE format('ALTER DATABASE %I SET default_transaction_read_only = on', current_database());
  END IF;
END $$;

CREATE FUNCTION tidemark_data.serve(my_gate_token int8, until float8) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  running int8;
BEGIN
  PERFORM FROM tidemark.consistent WHERE gate_token = my_gate_token FOR UPDATE;
  IF NOT FOUND THEN
    RAISE 'another gate has taken this head over';
  ELSIF until > 1 AND EXISTS (TABLE tidemark_data.promoted_peer) THEN
    RAISE 'a server of this site has been promoted';
  END IF;
  IF abs(until) < 'Infinity' AND pg_read_file('/proc/uptime', 0, 64, true) IS NULL THEN
    RAISE 'a head that has a spare must run on Linux: its lease needs /proc/uptime' USING ERRCODE = '0A000';
  END IF;
  DELETE FROM tidemark.serving RETURNING CASE WHEN tidemark.holds_here(since, made_in) THEN lease END INTO running;
  INSERT INTO tidemark.serving VALUES (pg_postmaster_start_time(), until, coalesce(running, nextval('tidemark.lease')));
  IF until > 1 THEN
    PERFORM setval('tidemark.lease_end', least(floor(until * 1000), 9e18)::int8);
  END IF;
END $$;

-- Renames views as ALTER VIEW would, but without the lock, which is not to be had. Whoever has one open goes by its OID.
CREATE FUNCTION tidemark_data.hide_views(names text[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  hidden record;
BEGIN
  PERFORM tidemark_data.displace(name) FROM unnest(names) name;
  FOR hidden IN
    -- No one can foresee the new name, and take it first.
    SELECT c.oid, relname, reltype, name, '_tm_hidden_' || replace(gen_random_uuid()::text, '-', '') AS aside
    FROM unnest(names) name JOIN pg_class c ON c.oid = to_regclass(name)
    WHERE tidemark.is_replicated_view(c.oid)
  LOOP
    INSERT INTO tidemark_data.hidden_view VALUES (hidden.oid, hidden.relname, hidden.name);
    UPDATE pg_class SET relname = hidden.aside WHERE oid = hidden.oid;
    UPDATE pg_type SET typname = hidden.aside WHERE oid = hidden.reltype;
  END LOOP;
  UPDATE tidemark_data.head SET lags = true WHERE NOT lags;
END $$;

-- All of them, or those of the named ones that nobody holds.
CREATE FUNCTION tidemark_data.unhide_views(names text[] DEFAULT NULL) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  hidden record;
BEGIN
  FOR hidden IN
    DELETE FROM tidemark_data.hidden_view WHERE CASE WHEN held = ANY (names) THEN tidemark_data.try_lock(view) ELSE names IS NULL END
    RETURNING *
  LOOP
    IF EXISTS (SELECT FROM pg_class WHERE oid = hidden.view) THEN
      PERFORM tidemark_data.displace(hidden.held);
      EXECUTE format('ALTER VIEW %s RENAME TO %I', hidden.view, hidden.name);
    END IF;
  END LOOP;
END $$;

-- On a head, no other view of Tidemark's selects from refusal().
CREATE FUNCTION tidemark_data.placeholders() RETURNS SETOF oid LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN QUERY SELECT DISTINCT v.oid
  FROM pg_depend JOIN pg_rewrite r ON r.oid = objid JOIN pg_class v ON v.oid = ev_class
  WHERE (classid, refclassid, refobjid) = ('pg_rewrite'::regclass, 'pg_proc'::regclass, 'tidemark_data.refusal'::regproc)
    AND relnamespace <> 'tidemark_retired_views'::regnamespace AND tidemark.is_replicated_view(v.oid);
END $$;

-- Makes a REVOKE on a column write that column's row.
CREATE FUNCTION tidemark_data.grant_columns_of_placeholders() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  placeholder regclass;
  columns text;
BEGIN
  FOR placeholder, columns IN
    SELECT view, string_agg(quote_ident(attname), ', ')
    FROM tidemark_data.placeholders() view JOIN pg_attribute ON attrelid = view AND attnum > 0 AND attacl IS NULL GROUP BY view
  LOOP
    EXECUTE format('GRANT SELECT (%s) ON %s TO PUBLIC', columns, placeholder);
    -- The owner of two schemas can have swapped them, so that the name was that of another table's view.
    IF EXISTS (SELECT FROM pg_attribute WHERE attrelid = placeholder AND attnum > 0 AND attacl IS NULL) THEN
      RAISE 'the schema of % was renamed while its views were being changed', placeholder USING ERRCODE = '42P06';
    END IF;
  END LOOP;
END $$;

CREATE FUNCTION tidemark_data.limit_readers(sessions int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE tidemark_data.head SET reader_limit = sessions FROM pg_database
  WHERE datname = current_database() AND datconnlimit <> sessions
    AND (datconnlimit IN (-1, reader_limit) OR datconnlimit > sessions);
  IF FOUND THEN
    EXECUTE format('ALTER DATABASE %I CONNECTION LIMIT %s', current_database(), sessions);
  END IF;
END $$;

-- The views in this schema each show one shard's part of a table, for fan_out(). They are granted to everyone, and
-- check the privilege on the whole table's view, so a grant on that view is enough.
CREATE SCHEMA tidemark_portions;
CREATE FUNCTION tidemark.permitted(whole text, home regnamespace) RETURNS boolean
  LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  view regclass := whole;
  -- A schema's owner can give the name to a relation of its own.
  is_tidemarks boolean := tidemark.has_trusted_owner(view);
BEGIN
  IF NOT has_table_privilege(view, 'SELECT') OR NOT is_tidemarks THEN
    RAISE 'permission denied for view %', whole USING ERRCODE = '42501';
  -- It can also give the schema's name to another schema. And anyone may select from a placeholder.
  ELSIF NOT EXISTS (SELECT FROM pg_class WHERE oid = view AND relnamespace = home) OR EXISTS (
      SELECT FROM pg_rewrite r JOIN pg_depend ON (classid, objid, refclassid) = (r.tableoid, r.oid, 'pg_proc'::regclass)
      WHERE ev_class = view AND (SELECT proname = 'refusal' FROM pg_proc WHERE oid = refobjid)) THEN
    RAISE 'table % has been changed since this snapshot', whole USING ERRCODE = '40001',
      HINT = 'Try again, in a new transaction.';
  END IF;
  RETURN true;
END $$;

-- Called by the planner, like guard_planning(), so that not even an estimate is fetched for a user without the
-- privilege.
CREATE FUNCTION tidemark.permitted_planning(whole text, home regnamespace) RETURNS boolean
  LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN tidemark.permitted(whole, home);
END $$;

{status}
{make_private}
GRANT USAGE ON SCHEMA tidemark, tidemark_portions TO PUBLIC;
GRANT SELECT ON tidemark.consistent, tidemark.serving, tidemark.fenced, tidemark.lease, tidemark.lease_end TO PUBLIC;
GRANT EXECUTE ON FUNCTION tidemark.guard, tidemark.guard_planning, tidemark.scan_in_turn, tidemark.readable,
  tidemark.readable_planning, tidemark.lsn, tidemark.floor, tidemark.is_long_transaction, tidemark.refuse_newer_plan,
  tidemark.matches_lsn, tidemark.matches_lsn_planning, tidemark.consistent_lsn, tidemark.uptime, tidemark.permitted,
  tidemark.permitted_planning, tidemark.has_trusted_owner, tidemark.disable_async_append,
  tidemark.is_vouched_for, tidemark.require_room TO PUBLIC;
