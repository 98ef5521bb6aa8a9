-- A primary accepts SET tidemark.as_of, and shows the present. So no report may rely on that statement alone: a session
-- reads a cut-off only after tidemark.consistent_lsn(), which fails on a primary. That call notes the LSN and the name in
-- the setting tidemark.confirmed, which is null in a session that has never had a cut-off or pin.
CREATE FUNCTION tidemark.confirmation(lsn int8) RETURNS text LANGUAGE sql STABLE PARALLEL SAFE
  RETURN concat(lsn, ' ', current_setting('tidemark.as_of', true));

-- Until then cursors get no marks (cursors.sql). A driver may run the call itself as a cursor.
CREATE FUNCTION tidemark.require_no_earlier_cursor() RETURNS void LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  PERFORM tidemark.refuse_cursor(name) FROM pg_cursor()
  WHERE current_setting('tidemark.confirmed', true) IS NULL AND name <> '' AND NOT (is_holdable AND creation_time < now())
    AND (statement <> current_query() OR lower(statement COLLATE "C") LIKE '%declare%cursor%')
    AND NOT tidemark.only_chooses_state(statement);
END $$;

-- Not truly IMMUTABLE: the planner calls it.
CREATE FUNCTION tidemark.state_planning() RETURNS text LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS $$
BEGIN
  RETURN coalesce(current_setting('tidemark.as_of', true), '');
END $$;

-- The state for which the session's plans were last discarded. It is kept in a plan, since a rollback undoes a setting.
CREATE FUNCTION tidemark.planned_state() RETURNS text LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  RETURN tidemark.state_planning();
END $$;

-- A plan may keep the result of a function that reads a table, or has been replaced since the cut-off.
CREATE FUNCTION tidemark.plan_anew() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  DISCARD PLANS;
  PERFORM tidemark.planned_state();
END $$;

CREATE FUNCTION tidemark.note_confirmation(lsn int8) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format(
    'SET tidemark.confirmed = %L; SET tidemark.confirmed_at = %L', tidemark.confirmation(lsn), date_part('epoch', statement_timestamp()));
  PERFORM tidemark.plan_anew();
END $$;

-- For tidemark.consistent_lsn(). Returns its argument. Plans may have been made at the present since the last call, unless
-- both are one call in the client's own query, for two rows. The statements of a string or a routine share their timestamp.
CREATE FUNCTION tidemark.confirm(lsn int8) RETURNS int8 LANGUAGE plpgsql STABLE PARALLEL UNSAFE AS $$
DECLARE
  callers text;
BEGIN
  IF coalesce(current_setting('tidemark.as_of', true), '') = '' THEN
    IF current_setting('tidemark.confirmed', true) IS NOT NULL AND tidemark.planned_state() <> '' THEN
      PERFORM tidemark.plan_anew();
    END IF;
    RETURN lsn;
  END IF;
  GET DIAGNOSTICS callers = PG_CONTEXT;
  IF current_setting('tidemark.confirmed', true) IS DISTINCT FROM tidemark.confirmation(lsn)
    OR current_setting('tidemark.confirmed_at', true) IS DISTINCT FROM date_part('epoch', statement_timestamp())::text
    OR tidemark.planned_state() <> current_setting('tidemark.as_of')
    OR callers COLLATE "C" !~ 'tidemark\.consistent_lsn\(\)[^\n]*$'
    OR current_query() COLLATE "C" ~* '\mreset\s|as_of.*as_of|consistent_lsn.*consistent_lsn' THEN
    PERFORM tidemark.require_no_earlier_cursor(), tidemark.require_no_unguarded_change(lsn);
    PERFORM tidemark.note_confirmation(lsn);
  END IF;
  RETURN lsn;
END $$;

-- Part of each view's guard. The arguments are the caller's.
CREATE FUNCTION tidemark.require_chosen_state(search_path text, reader name) RETURNS boolean
  LANGUAGE plpgsql STABLE PARALLEL SAFE SECURITY DEFINER AS $$
DECLARE
  chosen text := coalesce(current_setting('tidemark.as_of', true), '');
  confirmed text := current_setting('tidemark.confirmed', true);
  lsn int8;
BEGIN
  IF current_setting('tidemark.pinned', true) IS NOT NULL THEN
    PERFORM tidemark_data.require_own_pin();
  END IF;
  IF NOT isempty(tidemark.unguarded_lsns()) THEN
    PERFORM tidemark_data.require_meanings_of_snapshot();
  END IF;
  IF chosen = '' THEN
    RETURN true;
  END IF;
  lsn := tidemark.lsn();
  IF confirmed = tidemark.confirmation(lsn) THEN
    RETURN tidemark_data.require_same_meanings(lsn, search_path, reader);
  ELSIF substr(confirmed, strpos(confirmed, ' ') + 1) = chosen THEN
    RAISE 'cut-off "%" has moved to another commit', chosen USING ERRCODE = '55000',
      HINT = format('To stay at the earlier one, run SET tidemark.as_of = %L. In either case, then run SELECT tidemark.consistent_lsn().',
        '0/0'::pg_lsn + split_part(confirmed, ' ', 1)::int8);
  END IF;
  RAISE 'this session has not confirmed cut-off "%"', chosen USING ERRCODE = '55000',
    DETAIL = 'A primary would accept the setting, and show the present.',
    HINT = 'After SET tidemark.as_of, run SELECT tidemark.consistent_lsn() as a statement of its own.';
END $$;

GRANT EXECUTE ON FUNCTION tidemark.confirmation, tidemark.require_no_earlier_cursor, tidemark.note_confirmation,
  tidemark.state_planning, tidemark.planned_state, tidemark.plan_anew, tidemark.confirm, tidemark.require_chosen_state TO PUBLIC;
