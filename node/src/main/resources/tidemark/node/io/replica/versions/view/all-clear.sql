-- Not truly IMMUTABLE: all_clear() calls these once in a session, when its query is planned. A session stays in its
-- database, and that cannot be renamed meanwhile.
CREATE FUNCTION tidemark.incarnation_planning() RETURNS oid[] LANGUAGE sql IMMUTABLE PARALLEL SAFE RETURN tidemark.incarnation();
CREATE FUNCTION tidemark.database_version_planning() RETURNS xid LANGUAGE sql IMMUTABLE PARALLEL SAFE
  RETURN tidemark.database_version();

-- True only if guard(), readable() and not_quarantined() would all let a view answer that needs this LSN. It takes one
-- query where they take eight, and a single server's views ask them only if it is not true.
CREATE FUNCTION tidemark.all_clear(floor int8) RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL SAFE SET enable_sort = off AS $$
DECLARE
  seen int8;
BEGIN
  SELECT lsn INTO seen FROM tidemark.consistent
  WHERE writer < pg_snapshot_xmax(pg_current_snapshot())
    AND EXISTS (
      SELECT FROM tidemark.serving
      WHERE since = pg_postmaster_start_time() AND made_in = tidemark.incarnation_planning()
        AND version = tidemark.database_version_planning())
    AND NOT EXISTS (TABLE tidemark.unfollowed) AND NOT EXISTS (TABLE tidemark.displaced)
    AND NOT EXISTS (SELECT FROM tidemark.replaced_views WHERE now() <= noticed) AND NOT EXISTS (SELECT FROM tidemark.quarantined)
    AND NOT EXISTS (SELECT FROM tidemark.doubtful_role) AND NOT EXISTS (TABLE tidemark.former_owners)
    AND NOT EXISTS (TABLE tidemark.unlike_text_search)
  ORDER BY writer DESC LIMIT 1;
  RETURN seen >= floor AND NOT seen <@ tidemark.unguarded_lsns() AND coalesce(current_setting('tidemark.as_of', true), '') = ''
    AND current_setting('tidemark.confirmed', true) IS NULL;
END $$;
GRANT EXECUTE ON FUNCTION tidemark.incarnation_planning, tidemark.database_version_planning, tidemark.all_clear TO PUBLIC;

-- For AddedColumns. Not truly IMMUTABLE: the planner calls these.
CREATE FUNCTION tidemark.lsn_planning() RETURNS int8 LANGUAGE sql IMMUTABLE PARALLEL SAFE RETURN tidemark.lsn();
CREATE FUNCTION tidemark.readable_planning(name text, since int8) RETURNS boolean LANGUAGE sql IMMUTABLE PARALLEL SAFE
  RETURN tidemark.guard() AND tidemark.readable(name, since);
GRANT EXECUTE ON FUNCTION tidemark.lsn_planning, tidemark.readable_planning TO PUBLIC;
