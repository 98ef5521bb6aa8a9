-- The replica has only today's views and routines. One that has changed since a cut-off could give another answer than
-- the source gave then, so a statement that uses it is refused. "changed" has the source's OIDs.
-- The views are those that the transaction has locked. The routines are found by their dependencies, and by the names
-- in the statement's text and in their own. Dynamic SQL may call any, and any statement may use a cast, an operator or
-- a domain's check.
CREATE FUNCTION tidemark_data.require_code_of_cutoff(changed int4[]) RETURNS void
  LANGUAGE plpgsql STABLE PARALLEL SAFE SET enable_seqscan = off SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  query text := current_query();
  refused text;
BEGIN
  IF NOT EXISTS (SELECT FROM tidemark_data.followed WHERE object = ANY (changed) AND kind || '' IN ('VIEW', 'ROUTINE'))
    OR nullif(current_setting('tidemark.allow_new_definitions', true), '')::bool THEN
    RETURN;
  END IF;
  IF query COLLATE "C" ~* 'execute' THEN
    SELECT concat(query, string_agg(statement, ' ')) INTO query FROM pg_prepared_statements
    WHERE from_sql AND strpos(lower(query), lower(name)) > 0;
  END IF;
  WITH RECURSIVE locked AS MATERIALIZED (
    SELECT object, relation FROM tidemark_data.followed
    WHERE relation = ANY (ARRAY(SELECT tidemark_data.locked_by_reader())) AND kind || '' = 'VIEW'
  ), used(object, catalog, id, body) AS (
    SELECT 0, NULL::oid, NULL::oid, query COLLATE "C"
    UNION ALL SELECT 0, NULL, NULL, (wanted || (wanted -> 'hook')) ->> 'sql' FROM tidemark_data.followed WHERE tidemark_data.is_hook(kind)
    UNION ALL SELECT object, r.tableoid, r.oid, '' FROM locked JOIN pg_rewrite r ON ev_class = relation
    UNION
    SELECT f.object, p.tableoid, p.oid, prosrc
    FROM used,
      LATERAL (
        SELECT refobjid FROM pg_depend WHERE (classid, objid, refclassid) = (catalog, id, 'pg_proc'::regclass)
        UNION
        SELECT oid FROM regexp_matches(body, '(?:"([^"]+)"|([^[:space:]!-#%-/:-@[-^{-~]+))\s*[(]', 'g') word,
          LATERAL (SELECT oid FROM pg_proc WHERE proname = coalesce(word[1], lower(word[2]))::name OFFSET 0) named) called(routine),
      LATERAL (SELECT object FROM tidemark_data.followed WHERE routine = called.routine AND kind || '' = 'ROUTINE' OFFSET 0) f,
      LATERAL (SELECT tableoid, oid, prosrc FROM pg_proc WHERE oid = called.routine OFFSET 0) p)
  SELECT lower(kind) || ' ' || (wanted ->> 'name') INTO refused FROM tidemark_data.followed
  WHERE object = ANY (changed) AND (
    object IN (SELECT object FROM used) OR kind = 'ROUTINE' AND EXISTS (
      SELECT FROM used WHERE body ~* CASE used.object WHEN 0 THEN '[[:<:]]do[[:>:]].*[[:<:]]execute[[:>:]]' ELSE '[[:<:]]execute[[:>:]]' END));
  IF FOUND THEN
    RAISE '% has been created or changed since cut-off "%"', refused, current_setting('tidemark.as_of') USING ERRCODE = '55000',
      HINT = 'To use its present definition on the rows of the cut-off, run SET tidemark.allow_new_definitions = on.';
  END IF;
END $$;
