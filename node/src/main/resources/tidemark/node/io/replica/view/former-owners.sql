-- REASSIGN OWNED and a role's new name fire no event trigger, so the definitions have them only with the next reading. The
-- roles come before any later commit, and say who owns what (owners.sql). A role that is an owner here only by the old
-- definitions is refused until then, with its members.

-- "heir" has some of its objects now. It is null while all that is known is that the name has passed to another role.
CREATE TABLE tidemark.former_owners (role name NOT NULL, heir name) WITH (vacuum_truncate = off);

-- A role that still has something from before a change has not lost all in it. That was ALTER ... OWNER TO, which comes with
-- its commit.
CREATE FUNCTION tidemark_data.find_former_owners() RETURNS void LANGUAGE plpgsql SET enable_seqscan = off SET jit = off AS $$
BEGIN
  WITH range AS MATERIALIZED (
    SELECT key AS owner, given.*
    FROM tidemark_data.role_set, jsonb_each(owned), jsonb_to_recordset(value) given(kind text, first int4, last int4, size int8, xid int8)
  ), former AS (
    SELECT role::name, owner::name AS heir
    FROM range r,
      LATERAL (
        SELECT role, bool_or(object IN (first, last)), sum(count(*) FILTER (WHERE role = owner)) OVER ()
        FROM (SELECT object, wanted ->> 'owner' FROM tidemark_data.followed f WHERE object BETWEEN first AND last AND f.kind || '' = r.kind)
          inside(object, role)
        GROUP BY role) here(role, has_an_end, owners_share)
    -- If the range has no more than its owner has here, the others' objects in it have been dropped.
    WHERE role <> owner AND (has_an_end OR owners_share < size)
    GROUP BY role, owner
    HAVING role::name IN (SELECT f.role FROM tidemark.former_owners f)
      OR max(xid) <= ALL (SELECT kept.xid FROM range kept WHERE kept.owner = role)
  ), gone AS (DELETE FROM tidemark.former_owners WHERE heir IS NULL OR (role, heir) NOT IN (TABLE former))
  INSERT INTO tidemark.former_owners TABLE former EXCEPT TABLE tidemark.former_owners;
END $$;

-- A term of the guard.
CREATE FUNCTION tidemark.refuse_former_owner(role name, heir name) RETURNS void LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
DECLARE
  roles text[] := tidemark.roles_of(current_user);
BEGIN
  IF role = ANY (roles) AND (heir = ANY (roles)) IS NOT TRUE AND NOT tidemark.is_own_session()
    AND NOT (SELECT rolsuper FROM pg_roles WHERE rolname = current_user) THEN
    RAISE 'the replica is catching up with a change of owners' USING ERRCODE = '40001',
      DETAIL = format('On the source, the role %I no longer owns what it owns here.', role),
      HINT = 'Try again shortly, in a new transaction. If this lasts, see "tidemark status".';
  END IF;
END $$;
GRANT EXECUTE ON FUNCTION tidemark.refuse_former_owner TO PUBLIC;
