-- REASSIGN OWNED and a role's new name fire no event trigger, so the definitions have them only with the next reading. The
-- roles come before any later commit, and say who owns what (owners.sql). A role that is an owner here only by the old
-- definitions is refused until then, with its members. So is whoever reads with its rights, through its views or routines.

-- "heir" has some of its objects now. It is null while all that is known is that the name has passed to another role.
CREATE TABLE tidemark.former_owners (role name NOT NULL, heir name) WITH (vacuum_truncate = off);

-- Gives each range the time at which its transaction was first "seen" here. That tells which of two committed earlier, as
-- their numbers do not: a savepoint's is higher than that of what its transaction does afterwards.
CREATE FUNCTION tidemark_data.store_owners(roles jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  seen jsonb := (
    SELECT jsonb_object_agg(range ->> 'xid', range -> 'seen') FROM tidemark_data.role_set, jsonb_each(owned), jsonb_array_elements(value) range);
  given jsonb;
BEGIN
  SELECT coalesce(jsonb_object_agg(name, ranges), jsonb_build_object()) INTO given
  FROM jsonb_to_recordset(roles) each(name text, owns jsonb),
    LATERAL (
      SELECT jsonb_agg(range || jsonb_build_object('seen', coalesce(seen -> (range ->> 'xid'), to_jsonb(extract(epoch FROM now())))))
      FROM jsonb_array_elements(owns) range) dated(ranges)
  WHERE owns IS NOT NULL;
  UPDATE tidemark_data.role_set SET owned = given, state = CASE state WHEN 'followed' THEN 'due' ELSE state END WHERE owned <> given;
END $$;

-- A role that still has something from before a change has not lost all in it. That was ALTER ... OWNER TO, which comes with
-- its commit.
CREATE FUNCTION tidemark_data.find_former_owners() RETURNS void LANGUAGE plpgsql SET enable_seqscan = off SET jit = off AS $$
BEGIN
  WITH range AS MATERIALIZED (
    SELECT key AS owner, given.*
    FROM tidemark_data.role_set, jsonb_each(owned), jsonb_to_recordset(value) given(kind text, first int4, last int4, size int8, xid int8, seen numeric)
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
      OR max(seen) <= ALL (SELECT kept.seen FROM range kept WHERE kept.owner = role)
  ), gone AS (DELETE FROM tidemark.former_owners WHERE heir IS NULL OR (role, heir) NOT IN (TABLE former))
  INSERT INTO tidemark.former_owners TABLE former EXCEPT TABLE tidemark.former_owners;
END $$;

-- Whether this transaction uses one of the role's views. A view is known by its lock.
CREATE FUNCTION tidemark.uses_view_of(role name) RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL SAFE SECURITY DEFINER AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM tidemark_data.followed
    WHERE relation = ANY (ARRAY(SELECT tidemark_data.locked_by_reader())) AND kind = 'VIEW' AND wanted ->> 'owner' = role);
END $$;

-- A term of the guard. A superuser, or a member of the heir, loses nothing itself. The callers of its routines may.
CREATE FUNCTION tidemark.refuse_former_owner(role name, heir name) RETURNS void LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
DECLARE
  roles text[] := tidemark.roles_of(current_user);
  is_in_its_routine boolean := current_user NOT IN (session_user, current_setting('role'))
    AND current_user IN (
      role, (SELECT CASE WHEN superuser THEN 'tidemark_as_superuser' ELSE stand_in END FROM tidemark.namesakes WHERE name = role));
BEGIN
  IF tidemark.is_own_session() THEN
    RETURN;
  ELSIF role = ANY (roles) AND (heir = ANY (roles)) IS NOT TRUE AND NOT (SELECT rolsuper FROM pg_roles WHERE rolname = current_user)
    OR is_in_its_routine OR tidemark.uses_view_of(role) THEN
    RAISE 'the replica is catching up with a change of owners' USING ERRCODE = '40001',
      DETAIL = format('On the source, the role %I no longer owns what it owns here.', role),
      HINT = 'Try again shortly, in a new transaction. If this lasts, see "tidemark status".';
  END IF;
END $$;
GRANT EXECUTE ON FUNCTION tidemark.uses_view_of, tidemark.refuse_former_owner TO PUBLIC;
