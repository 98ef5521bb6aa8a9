-- PostgreSQL fixes a cursor's snapshot, but not its settings, and no function can tell which cursor has called it. So while
-- a cursor is open, all reads have to be under the value of tidemark.as_of that it began with.
-- That value is kept in the name of a second, empty cursor: its mark. Unlike a setting, a mark can be made during a
-- parallel query, and outlasts RESET ALL.
CREATE FUNCTION tidemark.mark_of(name text, opened timestamptz) RETURNS text LANGUAGE sql STABLE PARALLEL SAFE
  RETURN concat_ws(' ', 'tidemark.as_of', to_hex(hashtextextended(name, (date_part('epoch', opened) * 1e6)::int8)),
    to_hex(hashtextextended(coalesce(current_setting('tidemark.as_of', true), ''), 0)));

-- Some clients send each query as DECLARE CURSOR, and so also the call that chooses a state. That cursor reads no table.
-- Nor does the portal in which a driver has run a SET.
CREATE FUNCTION tidemark.only_chooses_state(statement text) RETURNS bool LANGUAGE sql IMMUTABLE PARALLEL SAFE
  RETURN statement COLLATE "C" ~* '^\s*(re)?set\s[^;]*$' OR regexp_replace(statement COLLATE "C", '--[^\n]*|/\*(?:[^*]|\*+[^*/])*\*+/', ' ', 'g')
    ~* '^(\s*(begin|savepoint)[\w\s"]*;)*\s*declare\s[\w\s"]*\sfor\s+select\s+(\*\s*from\s+)?tidemark\.(consistent_lsn|pin)\s*\(\s*\)(::\w+)?(\s+(as\s+)?[\w"]+)?\s*(;\s*fetch[\w\s"]*)?;?\s*$';

-- Marks the session's cursors, or raises an error. One that has been held over a commit has all its rows, and needs no mark.
-- Nor does any in a session that has never confirmed a cut-off.
CREATE FUNCTION tidemark.check_cursors() RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
DECLARE
  present text[];
  wanted text[];
BEGIN
  IF current_setting('tidemark.confirmed', true) IS NULL THEN
    RETURN true;
  END IF;
  SELECT coalesce(array_agg(name) FILTER (WHERE name ^@ 'tidemark.as_of '), '{}'),
    coalesce(array_agg(tidemark.mark_of(name, creation_time))
      FILTER (WHERE NOT name ^@ 'tidemark.as_of ' AND NOT (is_holdable AND creation_time < now())), '{}')
  INTO present, wanted FROM pg_cursor() WHERE name <> '' AND NOT tidemark.only_chooses_state(statement);
  RETURN present @> wanted AND wanted @> present OR tidemark.mark_cursors(present, wanted);
END $$;

CREATE FUNCTION tidemark.refuse_cursor(name text) RETURNS void LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  RAISE 'tidemark.as_of has changed while cursor "%" is open', name USING ERRCODE = '55000',
    DETAIL = 'The cursor could mix two states. A loop over a query in PL/pgSQL is a cursor too.',
    HINT = 'Close the cursor first, or put the setting back. To visit several cut-offs in PL/pgSQL, loop over an array with FOREACH.';
END $$;

CREATE FUNCTION tidemark.mark_cursors(present text[], wanted text[]) RETURNS boolean LANGUAGE plpgsql PARALLEL SAFE AS $$
DECLARE
  mark refcursor;
  missing text;
  unmarked record;
BEGIN
  FOREACH missing IN ARRAY wanted LOOP
    CONTINUE WHEN missing = ANY (present);
    SELECT name, is_holdable, strpos(present::text, substring(missing FROM '^.* ')) > 0 AS has_other INTO unmarked
    FROM pg_cursor() WHERE tidemark.mark_of(name, creation_time) = missing;
    IF unmarked.has_other THEN
      PERFORM tidemark.refuse_cursor(unmarked.name);
    ELSIF unmarked.is_holdable THEN
      EXECUTE format('DECLARE %I CURSOR WITH HOLD FOR SELECT', missing); -- The commit reads that cursor to its end.
    ELSE
      mark := missing;
      OPEN mark FOR SHOW server_version; -- A query would hold a snapshot.
    END IF;
  END LOOP;
  FOREACH mark IN ARRAY present LOOP
    IF mark::text <> ALL (wanted) THEN
      CLOSE mark;
    END IF;
  END LOOP;
  RETURN true;
END $$;

-- A view's guard marks a cursor at its first fetch. But the setting can change between DECLARE or OPEN and that, and the only
-- functions that PostgreSQL calls as it opens a cursor are those that prune partitions. So such a cursor's plan has this
-- empty table in it.
CREATE TABLE tidemark_data.cursor_start (nothing int) PARTITION BY LIST (nothing);
CREATE TABLE tidemark_data.cursor_start_a PARTITION OF tidemark_data.cursor_start FOR VALUES IN (2);
CREATE TABLE tidemark_data.cursor_start_b PARTITION OF tidemark_data.cursor_start FOR VALUES IN (3);

DO $do$ BEGIN
  EXECUTE 'CREATE FUNCTION tidemark_data.check_at_start() RETURNS SETOF int LANGUAGE sql STABLE PARALLEL SAFE '
    'BEGIN ATOMIC SELECT nothing FROM tidemark_data.cursor_start WHERE nothing = tidemark.check_cursors()::int; END';
END $do$;

-- Not truly IMMUTABLE: the planner calls it. To take another query for a cursor's costs only time.
CREATE FUNCTION tidemark_data.is_cursor_planning() RETURNS boolean LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS $$
DECLARE
  callers text;
BEGIN
  GET DIAGNOSTICS callers = PG_CONTEXT;
  RETURN strpos(callers, 'OPEN') > 0 OR lower(concat(callers, current_query()) COLLATE "C") LIKE '%declare%cursor%';
END $$;

GRANT EXECUTE ON FUNCTION tidemark.mark_of, tidemark.only_chooses_state, tidemark.check_cursors, tidemark.refuse_cursor, tidemark.mark_cursors,
  tidemark_data.check_at_start, tidemark_data.is_cursor_planning TO PUBLIC;
