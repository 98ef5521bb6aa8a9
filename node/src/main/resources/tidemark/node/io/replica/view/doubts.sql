-- Where the replica lacks something of the source's, a definition may still parse, and mean something else. No catalog
-- says where, so one whose text has a word that may lead there is not carried. It gets a "doubt" in its "wanted".

-- Each such word, with a pattern that the text has to match too.
CREATE FUNCTION tidemark_data.doubtful_words() RETURNS TABLE (word text, pattern text, reason text) LANGUAGE plpgsql AS $$
BEGIN
  RETURN QUERY
  SELECT lower(spelled), CASE kind WHEN 'UNCHECKED_DOMAIN' THEN 'pg_input_|exception\s+when|on error' ELSE '' END,
    format(CASE kind WHEN 'UNCHECKED_DOMAIN' THEN 'the constraints of %s' ELSE 'a cast or operator of %s' END, wanted ->> 'name')
  FROM tidemark_data.followed,
    LATERAL (
      SELECT (parse_ident(wanted ->> 'name'))[2]
      UNION
      SELECT (SELECT attname::text FROM pg_attribute WHERE attrelid = objid AND attnum = objsubid) FROM pg_depend
      WHERE refclassid = 'pg_type'::regclass AND objsubid > 0 AND kind = 'OVERLOADED_TYPE'
        AND refobjid = (SELECT tidemark_data.holder_of(wanted || jsonb_build_object('kind', 'TYPE')))) words(spelled)
  WHERE kind IN ('UNCHECKED_DOMAIN', 'OVERLOADED_TYPE') AND wanted IS NOT NULL
  UNION ALL
  SELECT lower(wanted ->> 'name'), '',
    concat('the database''s setting ', wanted ->> 'name', ' for ' || nullif(wanted ->> 'owner', ''))
  FROM tidemark_data.followed,
    LATERAL (SELECT 0::oid WHERE wanted ->> 'owner' = '' UNION ALL SELECT oid FROM pg_roles WHERE rolname = (wanted ->> 'owner')::name) here(role)
  WHERE kind = 'SETTING' AND NOT EXISTS (
    SELECT FROM pg_db_role_setting, unnest(setconfig) setting
    WHERE setrole = role AND setdatabase IN (0, (tidemark.incarnation())[1]) AND lower(setting) ^@ (lower(wanted ->> 'name') || '='))
  UNION ALL
  -- A body in a string would find another of that name.
  SELECT lower(bare), '\nas \$', wanted ->> 'name'
  FROM (SELECT * FROM tidemark_data.followed WHERE problem IS NOT NULL AND kind || '' IN ('VIEW', 'ROUTINE') OFFSET 0) missing,
    CAST((parse_ident(wanted ->> 'name'))[2] AS name) bare
  WHERE EXISTS (
    SELECT oid FROM pg_proc WHERE proname = bare AND kind = 'ROUTINE'
    UNION ALL SELECT oid FROM pg_class WHERE relname = bare AND kind = 'VIEW' AND relpersistence <> 't'
    EXCEPT SELECT tidemark_data.holder_of(wanted));
END $$;

-- Returns whether it has made anything due. It either "lifts" the doubts that have passed, or adds new ones.
CREATE FUNCTION tidemark_data.review_doubts(lifts bool) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
  words jsonb := (SELECT jsonb_agg(each ORDER BY reason) FROM tidemark_data.doubtful_words() each WHERE word IS NOT NULL);
BEGIN
  IF words IS NULL AND NOT (lifts AND EXISTS (SELECT FROM tidemark_data.followed WHERE problem IS NOT NULL AND wanted ? 'doubt')) THEN
    RETURN false;
  END IF;
  WITH judged AS MATERIALIZED (
    SELECT object, kind, (
        SELECT reason FROM jsonb_to_recordset(words) each(word text, pattern text, reason text)
        WHERE CASE WHEN strpos(printed, word) > 0
          THEN printed ~ pattern AND printed ~ ('(^|\W)' || regexp_replace(word COLLATE "C", '[[:punct:]]', '\\\&', 'g') || '($|\W)') END
        LIMIT 1) AS doubt
    FROM tidemark_data.followed,
      LATERAL (
        SELECT lower(CASE kind WHEN 'TABLE' THEN jsonb_path_query_array(wanted, '$.policies.condition')::text ELSE wanted ->> 'sql' END)
        OFFSET 0) own(printed)
    WHERE (kind IN ('VIEW', 'ROUTINE') OR routine IS NOT NULL) AND wanted IS NOT NULL)
  UPDATE tidemark_data.followed f
  SET wanted = wanted - 'doubt' || jsonb_strip_nulls(jsonb_build_object('doubt', doubt)), made = NULL, due_at = 0
  FROM judged
  WHERE (f.object, f.kind) = (judged.object, judged.kind) AND (doubt IS NULL) = (wanted ? 'doubt') AND (doubt IS NULL) = lifts;
  RETURN FOUND;
END $$;

CREATE FUNCTION tidemark_data.require_no_doubt(wanted jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF wanted ? 'doubt' THEN
    RAISE 'it may depend on %, which the replica lacks', wanted ->> 'doubt';
  END IF;
END $$;
