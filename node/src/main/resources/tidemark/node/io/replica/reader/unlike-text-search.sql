-- The text search configurations and dictionaries that the source has otherwise; see follow_prerequisite(). Meanwhile no
-- definition that searches text is carried, and the guard refuses a reader's own search.
CREATE TABLE tidemark.unlike_text_search (kind text NOT NULL, name text NOT NULL) WITH (vacuum_truncate = off);

CREATE FUNCTION tidemark_data.find_unlike_text_search() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  WITH unlike AS (
    SELECT lower(wanted -> 'hook' ->> 'options'), wanted ->> 'name' FROM tidemark_data.followed
    WHERE problem IS NOT NULL AND 'TEXT_SEARCH' = ANY (blocks) AND wanted IS NOT NULL
  ), gone AS (DELETE FROM tidemark.unlike_text_search WHERE (kind, name) NOT IN (TABLE unlike))
  INSERT INTO tidemark.unlike_text_search TABLE unlike EXCEPT TABLE tidemark.unlike_text_search;
END $$;

-- Whether this statement may search text. It goes by the words in it, and in all that has one of those for its name. A
-- routine that puts SQL together may do anything.
CREATE FUNCTION tidemark.may_search_text() RETURNS bool LANGUAGE plpgsql STABLE PARALLEL SAFE
  SET jit = off SET standard_conforming_strings = on AS $$
BEGIN
  RETURN EXISTS (
    WITH RECURSIVE space AS (
      SELECT oid FROM pg_namespace WHERE nspname !~ '^tidemark(_data|_portions|_retired_.*)?$'
    ), named(name, kind, id, body) AS MATERIALIZED (
      SELECT relname::text, 'VIEW', oid, NULL FROM pg_class WHERE oid >= 16384 AND relkind = 'v' AND relnamespace IN (TABLE space)
      UNION ALL SELECT proname, 'ROUTINE', oid, NULL FROM pg_proc WHERE oid >= 16384 AND prokind <> 'a' AND pronamespace IN (TABLE space)
      UNION ALL SELECT oprname, 'OPERATOR', NULL, oprcode::text FROM pg_operator WHERE oid >= 16384
      UNION ALL SELECT relname, 'POLICY', p.oid, NULL FROM pg_policy p JOIN pg_class c ON c.oid = polrelid WHERE relnamespace IN (TABLE space)
      UNION ALL SELECT name, 'STATEMENT', NULL, statement FROM pg_prepared_statement() WHERE from_sql
      UNION ALL SELECT name, 'CURSOR', NULL, statement FROM pg_cursor() WHERE name <> ''
    ), reached(kind, words) AS (
      SELECT '', lower(current_query() COLLATE "C")
      UNION
      SELECT n.kind, lower(CASE n.kind
          WHEN 'VIEW' THEN pg_get_viewdef(id)
          WHEN 'POLICY' THEN (SELECT pg_get_expr(polqual, polrelid) FROM pg_policy WHERE oid = id)
          WHEN 'ROUTINE' THEN pg_get_functiondef(id) ELSE body END COLLATE "C")
      FROM reached, named n, lower(replace(name, '"', '""') COLLATE "C") word
      WHERE CASE WHEN strpos(words, word) > 0
        THEN n.kind = 'OPERATOR' OR words ~ concat('(?<![a-z0-9_])', regexp_replace(word, '[[:punct:]]', '\\\&', 'g'), '(?![a-z0-9_])') END)
    SELECT FROM reached WHERE words ~ 'to_ts(vector|query)|ts_(headline|lexize|debug|match)|@@' OR kind = 'ROUTINE' AND words ~ '\mexecute\M');
END $$;

-- A term of the guard.
CREATE FUNCTION tidemark.refuse_text_search(kind text, name text) RETURNS void LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  IF NOT tidemark.is_own_session() AND tidemark.may_search_text() THEN
    RAISE 'the replica cannot search text while its % % differs from the source''s', kind, name USING ERRCODE = '55000',
      HINT = 'Have an administrator alter it as on the source, on every server of the site, and rebuild the indexes that use it.';
  END IF;
END $$;
GRANT EXECUTE ON FUNCTION tidemark.may_search_text, tidemark.refuse_text_search TO PUBLIC;
