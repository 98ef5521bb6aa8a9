-- A view or a SECURITY DEFINER routine can check a reader's rights in a table by itself. At a cut-off it would find those of
-- that time. So one that asks who the reader is reads no table there, as with a policy (require_direct_policies).

CREATE FUNCTION tidemark_data.words_of(code text) RETURNS SETOF text LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN QUERY SELECT word[1] FROM regexp_matches(lower(code COLLATE "C"), '[^[:space:]!-/:-@[-^{-~]+', 'g') word;
END $$;

-- The word USER counts only outside comments and quotes. The others may be in dynamic SQL.
CREATE FUNCTION tidemark_data.names_reader(code text) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN code COLLATE "C" ~* '\m((current|session|system)_user|current_role|pg_has_role|getpgusername)\M|current_setting\s*\(\s*''+(role|session_auth)'
    OR code COLLATE "C" ~* '\m(pg_stat_((get_)?activity|get_backend_userid|ssl|gssapi)|(enabled|applicable)_roles|show\s+(role|session\w*))\M'
    OR regexp_replace(code COLLATE "C", $re$'[^']*'|"[^"]*"|--[^\n]*|/\*(?:[^*]|\*+[^*/])*\*+/$re$, ' ', 'g') ~* '\muser\M';
END $$;

CREATE FUNCTION tidemark_data.lends_rights(wanted jsonb) RETURNS bool LANGUAGE sql IMMUTABLE
  RETURN CASE wanted ->> 'kind'
    WHEN 'VIEW' THEN substr(wanted ->> 'sql', length('CREATE VIEW ' || (wanted ->> 'name')) + 1) COLLATE "C"
      !~* '^ WITH [(][^)]*security_invoker *= *''?([ty1]|on)'
    ELSE wanted ->> 'sql' LIKE '%SECURITY DEFINER%' END;

-- A table whose policy asks who the reader is tells that to the code that obeys the policy. These are the views and
-- routines that combine what they are told with something else.
CREATE FUNCTION tidemark_data.askers_through_policies(askers int4[]) RETURNS int4[] LANGUAGE plpgsql SET jit = off AS $$
DECLARE
  asking_routines text[] := ARRAY(SELECT name FROM tidemark_data.meaning WHERE object = ANY (askers));
  told int4[];
BEGIN
  WITH asking AS MATERIALIZED (
    SELECT qualified, (SELECT tidemark_data.words_of(name) LIMIT 1) AS word, wanted -> 'unfiltered' AS unfiltered
    FROM tidemark_data.followed JOIN tidemark_data.meaning USING (object, kind)
    WHERE CASE WHEN wanted -> 'policies' <> '[]' THEN wanted -> 'calls' ?| asking_routines OR EXISTS (
      SELECT FROM jsonb_array_elements(wanted -> 'policies') policy WHERE tidemark_data.names_reader(policy ->> 'condition')) END)
  SELECT tidemark_data.with_users(array_agg(DISTINCT object)) INTO told
  FROM asking, unnest(ARRAY[asking.qualified, word]) named, tidemark_data.meaning m, unnest(uses) used
  WHERE EXISTS (TABLE asking) AND kind IN ('VIEW', 'ROUTINE') AND used = named AND (
    SELECT NOT (tidemark_data.lends_rights(wanted) AND unfiltered ? (wanted ->> 'owner') OR unfiltered ? 'public')
    FROM tidemark_data.followed WHERE (object, kind) = (m.object, m.kind));
  told := tidemark_data.with_users(ARRAY(
    SELECT m.object FROM tidemark_data.meaning m, unnest(m.uses) used, tidemark_data.meaning other,
      unnest(ARRAY[other.qualified, (SELECT tidemark_data.words_of(other.name) LIMIT 1)]) named
    WHERE told <> '{}' AND m.object = ANY (told) AND used = named AND other.kind IN ('TABLE', 'VIEW', 'ROUTINE')
      AND other.object <> m.object
    GROUP BY 1 HAVING count(DISTINCT used) > 1));
  RETURN ARRAY(SELECT object FROM tidemark_data.followed WHERE object = ANY (told) AND tidemark_data.lends_rights(wanted));
END $$;

CREATE FUNCTION tidemark_data.find_askers() RETURNS void LANGUAGE plpgsql SET jit = off AS $$
DECLARE
  askers int4[] := tidemark_data.with_users(ARRAY(SELECT object FROM tidemark_data.meaning WHERE names_reader));
  openers int4[];
BEGIN
  askers := askers || tidemark_data.askers_through_policies(askers);
  openers := tidemark_data.with_users(
    ARRAY(SELECT object FROM tidemark_data.meaning WHERE askers <> '{}' AND kind = 'ROUTINE' AND uses && '{cursor, refcursor}'));
  openers := ARRAY(SELECT unnest(openers) INTERSECT SELECT unnest(askers));
  WITH changed AS (
    UPDATE tidemark_data.meaning SET (asks_reader, opens_cursor) = (object = ANY (askers), object = ANY (openers))
    WHERE (asks_reader OR object = ANY (askers)) AND (asks_reader, opens_cursor) <> (object = ANY (askers), object = ANY (openers))
    RETURNING object, kind)
  UPDATE tidemark_data.followed SET due_at = 0 WHERE (object, kind) IN (TABLE changed) AND kind = 'ROUTINE';
END $$;

-- A cursor is read after its routine has returned. So such a routine begins with this expression, whose lock lasts as
-- long as the cursor can. No other session can foresee the key, and take it first.
CREATE FUNCTION tidemark_data.lock_of_asker(object int4) RETURNS text LANGUAGE sql STABLE
  RETURN format(
    'pg_catalog.pg_advisory_xact_lock_shared(%L, pg_catalog.hash_numeric(EXTRACT(epoch FROM pg_catalog.now()))) IS NULL', object);

-- A view is known by its lock, and a routine by that lock or by the setting that guard_definition() gives it.
CREATE FUNCTION tidemark.require_unasked_reader() RETURNS boolean
  LANGUAGE plpgsql STABLE PARALLEL SAFE SECURITY DEFINER SET enable_seqscan = off SET jit = off AS $$
DECLARE
  refused text;
BEGIN
  PERFORM tidemark_data.require_guards(); -- Until then it is not known which objects ask.
  IF NOT EXISTS (SELECT FROM tidemark_data.meaning WHERE asks_reader) THEN
    RETURN true;
  END IF;
  WITH locked AS MATERIALIZED (SELECT tidemark_data.locked_by_reader()), called AS MATERIALIZED (
    SELECT classid::int4 FROM pg_locks WHERE (locktype, objid, objsubid) = ('advisory', hash_numeric(EXTRACT(epoch FROM now()))::oid, 2))
  SELECT lower(kind) || ' ' || qualified INTO refused FROM tidemark_data.meaning JOIN tidemark_data.followed USING (object, kind)
  WHERE asks_reader AND CASE
    WHEN CASE kind
      WHEN 'VIEW' THEN relation IN (TABLE locked)
      ELSE object::text = current_setting('tidemark.asking_routine', true) OR opens_cursor AND object IN (TABLE called) END
    THEN EXISTS (
      SELECT FROM unnest(ARRAY[session_user, nullif(current_setting('role'), 'none')]::name[]) role
      WHERE role <> wanted ->> 'owner' AND NOT pg_has_role(role, 'pg_read_all_data', 'USAGE')) END;
  IF FOUND THEN
    RAISE 'permission denied for % at a cut-off', refused USING ERRCODE = '42501',
      DETAIL = 'It asks who the reader is, and a table would give it the rights of that time.',
      HINT = 'Use its owner or a role that may read all data, or run RESET tidemark.as_of.';
  END IF;
  RETURN true;
END $$;
GRANT EXECUTE ON FUNCTION tidemark.require_unasked_reader TO PUBLIC;
