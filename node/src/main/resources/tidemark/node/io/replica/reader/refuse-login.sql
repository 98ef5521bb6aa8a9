-- A server that has restarted may have an old disk, and so old functions. A query that only calls one passes no guard. So
-- until the server has proved itself, it lets no reader log in, as a standby does that is not consistent yet. It lets in
-- those who may see its status.
-- libpq tries no further host after a refused login. So a head has no such trigger. A site that has been through a switchover
-- refuses no one, since it stands before the primary in the writers' list of hosts. Nor does a retired one, which never opens.
CREATE FUNCTION tidemark_data.refuse_login() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER
  SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  IF pg_has_role(session_user, 'pg_monitor', 'USAGE') OR pg_has_role(session_user, current_user, 'MEMBER') OR pg_is_in_recovery()
    OR coalesce(to_regclass('tidemark.promotion'), to_regclass('tidemark.switchover'), to_regclass('tidemark_data.retired_site'))
      IS NOT NULL THEN
    RETURN;
  END IF;
  IF NOT EXISTS (SELECT FROM tidemark.serving WHERE tidemark.holds_here(since, made_in)) AND EXISTS (SELECT FROM tidemark.consistent)
    AND EXISTS (SELECT FROM tidemark_data.followed WHERE kind = 'ROUTINE' AND routine IS NOT NULL) THEN
    RAISE 'the replica is catching up' USING ERRCODE = '40001',
      DETAIL = 'The server has restarted, and has not yet proved that it has the source''s latest functions.',
      HINT = 'Try again shortly. If this lasts, see "tidemark status".';
  END IF;
END $$;

-- The first trigger on logins changes the database's row in pg_database, which closes the server. So where the
-- installation has not made it, this comes just before the server is opened.
CREATE FUNCTION tidemark_data.guard_logins() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('server_version_num')::int >= 170000 AND current_setting('is_superuser')::bool
    AND NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'tidemark_login') THEN
    EXECUTE 'CREATE EVENT TRIGGER tidemark_login ON login EXECUTE FUNCTION tidemark_data.refuse_login()';
  END IF;
END $$;
SELECT tidemark_data.guard_logins();
