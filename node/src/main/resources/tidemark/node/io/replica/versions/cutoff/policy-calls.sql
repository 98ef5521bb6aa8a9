-- At a cut-off the policies are today's, and so are the routines that they call. A routine's guard lets it run while a
-- policy is being evaluated. The sign of that is an empty cursor, since no setting can change during a parallel query.

CREATE FUNCTION tidemark_data.begin_policy() RETURNS refcursor LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
DECLARE
  sign refcursor;
BEGIN
  OPEN sign FOR SELECT 'tidemark policy';
  RETURN sign;
END $$;

-- PostgreSQL evaluates the arguments from left to right.
CREATE FUNCTION tidemark_data.end_policy(sign refcursor, outcome bool) RETURNS bool LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  CLOSE sign;
  RETURN outcome;
END $$;

-- Whether a guard could refuse one of these functions at the session's cut-off.
CREATE FUNCTION tidemark_data.meets_guard(calls jsonb) RETURNS bool LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
DECLARE
  lsn int8 := substring(current_setting('tidemark.confirmed', true) FROM '^[0-9]+');
BEGIN
  IF coalesce(current_setting('tidemark.as_of', true), '') = '' THEN
    RETURN false;
  END IF;
  RETURN EXISTS (
    SELECT FROM jsonb_array_elements_text(calls) called
    WHERE (SELECT max(tidemark.guarded_below(oid)) FROM pg_proc WHERE proname = called::name) > lsn);
END $$;

-- Not truly IMMUTABLE: the planner calls these two, so that other readers' policies can use an index. To confirm a cut-off
-- discards the plans. Between them it makes the policy's IMMUTABLE calls, so those get a sign too. It comes to subqueries
-- later, so a filter has both again as subqueries.
CREATE FUNCTION tidemark_data.meets_guard_planning(calls jsonb) RETURNS bool LANGUAGE sql IMMUTABLE PARALLEL SAFE
  RETURN CASE WHEN tidemark_data.meets_guard(calls) THEN tidemark_data.begin_policy() IS NOT NULL ELSE false END;

CREATE FUNCTION tidemark_data.end_policy_planning() RETURNS bool LANGUAGE sql IMMUTABLE PARALLEL SAFE
  RETURN tidemark_data.end_policy(
    (SELECT name FROM pg_cursor() WHERE statement = 'SELECT ''tidemark policy''' ORDER BY length(name) DESC, name DESC LIMIT 1)::refcursor, true);
GRANT EXECUTE ON FUNCTION tidemark_data.begin_policy, tidemark_data.end_policy, tidemark_data.meets_guard,
  tidemark_data.meets_guard_planning, tidemark_data.end_policy_planning TO PUBLIC;
