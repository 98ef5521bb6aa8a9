-- The copies' views of this name, together (see observed.sql).
CREATE VIEW tidemark_data.kept AS SELECT *, tableoid::int4 AS shard FROM tidemark_data.kept_on_shards;

-- Only the shards know. They plan each query anew, with the reader's LSN as a constant.
CREATE FUNCTION tidemark.oldest_cutoff() RETURNS int8 LANGUAGE sql IMMUTABLE PARALLEL SAFE RETURN 0;

-- See as_of_lsn(). Every shard has to have it. postgres_fdw keeps one snapshot of a shard for the whole transaction, so
-- the answer holds for the rows too. It is remembered for the statement, in a setting. Readers can write that, and so
-- choose among the published versions of the rows that they may read anyway.
CREATE FUNCTION tidemark.find_cutoff(wanted text, consistent int8) RETURNS int8 LANGUAGE plpgsql STABLE SECURITY DEFINER AS $$
DECLARE
  question text := concat_ws(' ', extract(epoch FROM statement_timestamp()), consistent, wanted);
  pin int8 := tidemark_data.lsn_of_pin(wanted);
  answer record;
BEGIN
  IF current_setting('tidemark.cutoff_question', true) IS DISTINCT FROM question THEN
    WITH known AS MATERIALIZED (SELECT * FROM tidemark_data.kept WHERE name IN ('', wanted) OR lsn = pin AND lost IS NULL)
    SELECT coalesce(pin, min(lsn)) AS lsn, min(lost) AS loss,
      count(DISTINCT shard) = (SELECT count(*) FROM known WHERE name = '') AND (pin IS NOT NULL OR min(lsn) = max(lsn)) AS is_everywhere,
      count(DISTINCT shard) > count(DISTINCT shard) FILTER (WHERE name <> '') AS is_unnoticed_pin,
      array_agg(DISTINCT relation) FILTER (WHERE relation IS NOT NULL) AS changed
    INTO answer FROM known LEFT JOIN unnest(changed) relation ON true
    WHERE name <> '' AND lsn <= consistent AND consistent < ended OR name = '' AND pin BETWEEN lsn AND consistent;
    IF NOT answer.is_everywhere OR answer.lsn IS NULL OR answer.loss IS NOT NULL THEN
      IF (SELECT fenced FROM tidemark.fenced) THEN
        RAISE 'this head is not serving' USING ERRCODE = '40001',
          DETAIL = 'Only the active head knows the cut-offs, and a pin does not move to it.', HINT = 'Try again, on the next head.';
      END IF;
      RETURN tidemark_data.refuse_cutoff(wanted, answer.loss);
    END IF;
    IF answer.is_unnoticed_pin THEN
      answer.changed := answer.changed || ARRAY(SELECT relation FROM tidemark_data.changed WHERE lsn > pin);
    END IF;
    PERFORM set_config('tidemark.cutoff_lsn', answer.lsn::text, true),
      set_config('tidemark.cutoff_changed', coalesce(answer.changed, '{}')::text, true),
      set_config('tidemark.cutoff_is_recorded', (NOT answer.is_unnoticed_pin)::text, true),
      set_config('tidemark.cutoff_question', question, true);
  END IF;
  RETURN least(current_setting('tidemark.cutoff_lsn')::int8, consistent);
END $$;

-- For readable(), after find_cutoff(). A head that is new, or has skipped schema changes, dates a view by the latest of
-- them. So if the snapshot has that, and the shards have recorded the cut-off, matches_cutoff() decides alone.
CREATE FUNCTION tidemark.is_left_to_shards(since int8) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT lsn FROM tidemark.consistent LIMIT 1) >= since AND current_setting('tidemark.cutoff_is_recorded', true) = 'true';
END $$;

-- A head does not hear of a TRUNCATE, and may skip schema changes that undo each other.
CREATE FUNCTION tidemark.matches_cutoff(name text, relation int4) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  PERFORM tidemark.guard();
  RETURN CASE WHEN relation = ANY (current_setting('tidemark.cutoff_changed')::int4[])
    THEN tidemark.refuse_changed_since_cutoff(name) ELSE true END;
END $$;
GRANT EXECUTE ON FUNCTION tidemark.matches_cutoff TO PUBLIC;

-- For pin(). The shards' retention has to last until the gate has told them of the pin.
CREATE FUNCTION tidemark_data.can_pin_snapshot(lsn int8) RETURNS boolean LANGUAGE sql STABLE
  RETURN statement_timestamp() - now() < interval '2 s';
