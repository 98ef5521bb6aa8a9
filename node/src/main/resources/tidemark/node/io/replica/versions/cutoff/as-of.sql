-- How readers use cut-offs and pins, on a single server and on a head alike.

CREATE VIEW tidemark.cutoffs AS
WITH known AS MATERIALIZED (TABLE tidemark_data.kept)
SELECT name, '0/0'::pg_lsn + known.lsn AS lsn, min(created_at) AS created_at, expires_at,
  CASE
    WHEN min(lost) IS NOT NULL THEN min(lost)
    WHEN expires_at IS NULL THEN 'pinned'
    WHEN count(*) < (SELECT count(*) FROM known WHERE name = '') THEN 'never kept'
    ELSE 'kept' END AS state,
  sum(bytes)::int8 AS bytes
FROM known, (SELECT lsn FROM tidemark.consistent LIMIT 1) consistent
WHERE name <> '' AND known.lsn <= consistent.lsn AND consistent.lsn < ended
GROUP BY name, known.lsn, expires_at ORDER BY 2, 1;

CREATE FUNCTION tidemark_data.refuse_cutoff(name text, loss text) RETURNS int8 LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  IF loss IS NULL AND NOT EXISTS (SELECT FROM tidemark.pins WHERE lsn - '0/0' = tidemark_data.lsn_of_pin(name)) THEN
    RAISE 'cut-off "%" does not exist', name USING ERRCODE = '42704',
      DETAIL = 'It has not reached this site yet, or has been dropped, or a server has been rebuilt since. A pin ends with its session.',
      HINT = 'See the view tidemark.cutoffs, or run RESET tidemark.as_of.';
  END IF;
  RAISE 'cut-off "%" can no longer be read', name USING ERRCODE = '55000',
    DETAIL = CASE coalesce(loss, 'unkept pin')
      WHEN 'unkept pin' THEN 'The shards have not kept this pin, as when another head has served meanwhile.'
      WHEN 'expired' THEN 'It has expired.'
      WHEN 'over cap' THEN 'It was given up, because the cut-offs and pins took more than apply.cutoff-cap, or were over 1,000.'
      ELSE 'A server learned of it only after its rows were gone, as it does after a rebuild.' END,
    HINT = 'See the view tidemark.cutoffs, or run RESET tidemark.as_of.';
END $$;

CREATE FUNCTION tidemark.refuse_changed_since_cutoff(name text) RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  RAISE 'table % cannot be read at cut-off "%"', name, current_setting('tidemark.as_of') USING ERRCODE = '55000',
    DETAIL = 'Since then, it or one of its partitions has been created, altered, truncated or resynced.',
    HINT = 'Use a later cut-off. "tidemark export --as-of" keeps a state across a migration.';
END $$;

-- The relations that this transaction has locked. A parallel worker has its leader's too.
CREATE FUNCTION tidemark_data.locked_by_reader() RETURNS SETOF oid LANGUAGE plpgsql STABLE PARALLEL SAFE ROWS 10 AS $$
BEGIN
  RETURN QUERY SELECT relation FROM pg_locks
  WHERE pid IN (pg_backend_pid(), (SELECT leader_pid FROM pg_stat_get_activity(pg_backend_pid()))) AND relation >= 16384;
END $$;

-- The tables with a policy that has a subquery, or calls a user's function, also by an operator or a cast.
CREATE INDEX followed_with_indirect_policy ON tidemark_data.followed (object) WHERE {has_indirect_policy};

-- Whether a routine may read a table. That goes by the words of its text, without its guard.
CREATE FUNCTION tidemark_data.may_read_tables(id oid) RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
DECLARE
  body text := (SELECT lower(coalesce(pg_get_function_sqlbody(oid), prosrc) COLLATE "C") FROM pg_proc WHERE oid = id);
BEGIN
  body := regexp_replace(
    body COLLATE "C",
    $re$(declare _tm_guard\d* \S+ := |tidemark\.after_guard\()?tidemark\.require_definition\('([^']|'')*'[^)]*\)([)]? as require_definition)*$re$, '');
  RETURN body ~ 'from|table|exec|_to_xml|ts_stat|u&' OR EXISTS (
    SELECT FROM tidemark_data.followed JOIN pg_proc ON oid = routine
    WHERE kind = 'ROUTINE' AND oid <> id AND strpos(body, lower(split_part(proname, '"', 1))) > 0);
END $$;

-- At a cut-off, a policy would find yesterday's rights in the tables that it reads. A statement can change the setting
-- as it runs, so this is checked wherever a cut-off is read, by what the transaction has locked.
CREATE FUNCTION tidemark.require_direct_policies(reader name) RETURNS boolean
  LANGUAGE plpgsql STABLE PARALLEL SAFE SECURITY DEFINER SET enable_seqscan = off SET jit = off AS $$
DECLARE
  refused text;
BEGIN
  IF NOT EXISTS (SELECT FROM tidemark_data.followed WHERE {has_indirect_policy}) THEN
    RETURN true;
  END IF;
  WITH locked AS MATERIALIZED (SELECT tidemark_data.locked_by_reader())
  SELECT limits ->> 'table' INTO refused FROM tidemark_data.followed f
  WHERE {has_indirect_policy} AND CASE
    WHEN relation IN (TABLE locked) AND EXISTS (
        SELECT FROM unnest(ARRAY[reader, session_user, nullif(current_setting('role'), 'none')]::name[]) role
        WHERE role IS NOT NULL AND NOT (tidemark.standing(
          limits || jsonb_build_object('unfiltered', wanted -> 'unfiltered', 'readers', ARRAY['public'], 'has_policies', true),
          role))[1])
      OR EXISTS (
        SELECT FROM tidemark_data.owners_view JOIN pg_class ON oid = view
        WHERE shows = f.object AND oid IN (TABLE locked) AND 'security_barrier=true' = ANY (reloptions))
    THEN wanted -> 'policies' @> jsonb_build_array(jsonb_build_object('reads_tables', true)) OR EXISTS (
      SELECT FROM pg_depend JOIN tidemark_data.followed called ON called.routine = CASE refclassid
        WHEN 'pg_proc'::regclass THEN refobjid
        WHEN 'pg_operator'::regclass THEN (SELECT oprcode::oid FROM pg_operator WHERE oid = refobjid) END
      WHERE (classid, objid) = ('pg_proc'::regclass, f.routine) AND tidemark_data.may_read_tables(called.routine)) END;
  IF FOUND THEN
    RAISE 'permission denied for table % at a cut-off', refused USING ERRCODE = '42501',
      DETAIL = 'One of its policies may read other tables, which would give the rights of that time.',
      HINT = 'Use a role that may see all its rows, or run RESET tidemark.as_of.';
  END IF;
  RETURN true;
END $$;

-- Promoted tables ignore the setting. The lock, which pins nothing, tells a promotion to end this session.
CREATE FUNCTION tidemark.announce_reader() RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  PERFORM pg_try_advisory_lock_shared(tidemark.key_of_pin(0));
  IF to_regclass('tidemark.promotion') IS NOT NULL THEN
    RAISE 'a promoted database has no cut-offs or pins' USING ERRCODE = '55000',
      HINT = 'Use another site, or run RESET tidemark.as_of.';
  END IF;
  RETURN true;
END $$;

-- After an upgrade, the views and routines have no guards until the server first follows the definitions.
CREATE FUNCTION tidemark_data.require_guards() RETURNS void LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  IF (SELECT until = 0 FROM tidemark_data.meanings_known)
    AND EXISTS (SELECT FROM tidemark_data.followed WHERE kind IN ('VIEW', 'ROUTINE', 'TYPE') AND wanted IS NOT NULL) THEN
    RAISE 'the replica does not know yet what has changed since cut-off "%"', current_setting('tidemark.as_of')
      USING ERRCODE = '40001', DETAIL = 'It is being upgraded.',
        HINT = 'Try again shortly, in a new transaction. If this lasts, see "tidemark status".';
  END IF;
END $$;

-- What tidemark.lsn() gives in a session that uses cut-offs. The reader's snapshot has the cut-off only if it has its rows.
CREATE FUNCTION tidemark.as_of_lsn(consistent int8) RETURNS int8 LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  IF tidemark.check_cursors() AND coalesce(current_setting('tidemark.as_of', true), '') = '' THEN
    RETURN consistent;
  END IF;
  RETURN CASE
    WHEN tidemark.announce_reader() AND consistent > 0 AND tidemark.require_direct_policies(current_user)
      AND tidemark.require_unasked_reader()
    THEN tidemark.find_cutoff(current_setting('tidemark.as_of'), consistent) ELSE consistent END;
END $$;

GRANT EXECUTE ON FUNCTION tidemark.announce_reader, tidemark.as_of_lsn, tidemark.find_cutoff, tidemark.oldest_cutoff,
  tidemark.require_direct_policies, tidemark.refuse_changed_since_cutoff, tidemark.is_left_to_shards TO PUBLIC;
