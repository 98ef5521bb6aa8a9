-- Roles are copied to the replica once, and belong to its whole server. So a role here can keep a right that its
-- namesake on the source has lost since. tidemark.source_roles has all those in "lost", and in "unsettled" the ones that
-- have not yet been found absent here. A right that an operator gives after that is the replica's own.
-- Tidemark resets such settings (role-settings.sql). A role that keeps any other is refused.

CREATE FUNCTION tidemark_data.rights_of(r tidemark.source_roles) RETURNS text[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(
    SELECT 'ROLE' WHERE r.name IS NOT NULL AND r.gone_at IS NULL
    UNION ALL SELECT 'SUPERUSER' WHERE r.superuser
    UNION ALL SELECT 'BYPASSRLS' WHERE r.bypasses_row_security
    UNION ALL SELECT 'pg_read_all_data' WHERE 'pg_read_all_data' = ANY (r.member_of)
    UNION ALL SELECT 'IN DATABASE SET ' || key FROM jsonb_each(r.settings)
    UNION ALL SELECT 'SET ' || key FROM jsonb_each(r.settings) WHERE value -> 'is_for_all_databases' = 'true' AND r.name <> 'public');
END $$;

-- The statements that take from a role what its namesake has lost. Null if it has none of that, and for Tidemark's own.
CREATE FUNCTION tidemark.remedy_for(role name) RETURNS text LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  RETURN (
    SELECT CASE WHEN 'ROLE' = ANY (unsettled)
      THEN coalesce(
        (SELECT format('ALTER ROLE %I RENAME TO %I', role, heir.name) FROM tidemark.source_roles heir
         WHERE (heir.id, heir.server_started) = (r.id, r.server_started) AND heir.gone_at IS NULL
           AND to_regrole(quote_ident(heir.name)) IS NULL),
        format('REASSIGN OWNED BY %1$I TO another_role; DROP OWNED BY %1$I; DROP ROLE %1$I', role))
      ELSE nullif(concat_ws('; ', unset,
        CASE WHEN rolsuper AND 'SUPERUSER' = ANY (unsettled) THEN format('ALTER ROLE %I NOSUPERUSER', role) END,
        CASE WHEN rolbypassrls AND 'BYPASSRLS' = ANY (unsettled) THEN format('ALTER ROLE %I NOBYPASSRLS', role) END,
        (SELECT string_agg(DISTINCT format('REVOKE %s FROM %I', roleid::regrole, role), '; ') FROM pg_auth_members
         WHERE member = here.oid AND 'pg_read_all_data' = ANY (unsettled) AND pg_has_role(member, 'pg_read_all_data', 'USAGE')
           AND pg_has_role(roleid, 'pg_read_all_data', 'USAGE'))), '') END
    FROM tidemark.source_roles r JOIN pg_roles here ON rolname = r.name
    WHERE r.name = role AND NOT r.superuser AND role !~ '^(pg_|tidemark_views$)'
      AND here.oid <> (SELECT nspowner FROM pg_namespace WHERE nspname = 'tidemark'));
END $$;

-- Has a row if admit_role() may refuse this session. The source's own server has the source's roles.
CREATE VIEW tidemark.doubtful_role AS
SELECT name FROM tidemark.source_roles
WHERE name IN (session_user, current_setting('role')::name) AND server_started <> pg_postmaster_start_time()
  AND (cardinality(unsettled) > 0 OR unset IS NOT NULL OR NOT memberships -> current_setting('role') ? 'set'
    OR EXISTS (SELECT FROM tidemark.extra_memberships WHERE (role, member) = (current_setting('role')::name, name)));

-- A term of the guard.
CREATE FUNCTION tidemark.admit_role(role name) RETURNS void LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
DECLARE
  remedy text := tidemark.remedy_for(role);
BEGIN
  IF remedy IS NOT NULL AND NOT tidemark.is_own_session() THEN
    RAISE 'permission denied for role %, which has rights or settings here that it has lost on the source', quote_ident(role) USING ERRCODE = '42501',
      HINT = 'Have an administrator run this on the replica: ' || remedy;
  ELSIF coalesce(
      (SELECT NOT memberships -> current_setting('role') ? 'set' FROM tidemark.source_roles WHERE name = role),
      EXISTS (SELECT FROM tidemark.extra_memberships e WHERE (e.role, e.member) = (current_setting('role')::name, admit_role.role))) THEN
    RAISE 'permission denied to set role %', quote_ident(current_setting('role')) USING ERRCODE = '42501',
      DETAIL = format('On the source, %I is no member of it, or lacks the SET option.', role), HINT = 'Run RESET ROLE.';
  END IF;
END $$;

-- For the owner of a view or routine, who has no session to be refused.
CREATE FUNCTION tidemark.bypasses_row_security(role name) RETURNS bool LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  RETURN (SELECT rolbypassrls FROM pg_roles WHERE rolname = role)
    AND NOT EXISTS (SELECT FROM tidemark.source_roles WHERE name = role AND 'BYPASSRLS' = ANY (unsettled));
END $$;
GRANT EXECUTE ON FUNCTION tidemark.bypasses_row_security, tidemark.remedy_for, tidemark.admit_role TO PUBLIC;

-- A role that is missing may yet be restored from an old dump, so only its existence is settled.
-- "holder" is the role here that outlived its namesake, as in access-lists.sql. It may be dropped and made again between two looks.
CREATE FUNCTION tidemark_data.settle_lost_rights() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE tidemark.source_roles r SET unsettled = kept, holder = CASE WHEN 'ROLE' = ANY (kept) THEN present END
  FROM (
    SELECT name, unsettled AS before, jsonb_build_array(tidemark_data.grant_to(here.oid, '')) AS present, ARRAY(
      SELECT each FROM unnest(unsettled) each
      WHERE CASE
        WHEN here.oid IS NULL AND name <> 'public' THEN gone_at IS NULL
        WHEN gone_at IS NOT NULL AND holder IS NOT NULL AND NOT EXISTS (SELECT FROM tidemark_data.grantees(holder)) THEN false
        WHEN each = 'ROLE' THEN true
        WHEN each = 'SUPERUSER' THEN rolsuper
        WHEN each = 'BYPASSRLS' THEN rolbypassrls
        WHEN each = 'pg_read_all_data' THEN pg_has_role(here.oid, 'pg_read_all_data', 'USAGE')
        ELSE tidemark_data.stored_setting(name, each ^@ 'SET ', substring(each FROM 'SET (.*)')) IS NOT NULL END) AS kept
    FROM tidemark.source_roles LEFT JOIN pg_roles here ON rolname = name WHERE cardinality(unsettled) > 0 OR holder IS NOT NULL) looked
  WHERE r.name = looked.name AND r.unsettled = before
    AND (kept <> before OR r.holder IS DISTINCT FROM CASE WHEN 'ROLE' = ANY (kept) THEN present END);
END $$;
