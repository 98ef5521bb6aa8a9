-- The catalogs describe the server that they are on, so no policy may go by them.

-- The source's views and routines that look at the catalogs, by themselves or through others.
CREATE TABLE tidemark_data.catalog_reader (name text PRIMARY KEY);

-- The tables whose policies are affected become due. A body in a string is searched for the name, bare or with its own schema.
CREATE FUNCTION tidemark_data.find_catalog_readers() RETURNS void LANGUAGE plpgsql SET enable_seqscan = on SET jit = off AS $$
DECLARE
  readers text[] := '{}';
  latest text[] := ARRAY(
    SELECT wanted ->> 'name' FROM tidemark_data.followed WHERE kind IN ('VIEW', 'ROUTINE') AND wanted -> 'traits' ? 'CATALOGS');
  kinds text[];
  schemas text[];
  words text[];
BEGIN
  WHILE latest <> '{}' LOOP
    readers := readers || latest;
    SELECT array_agg(kind), array_agg(lower((parse_ident(wanted ->> 'name'))[2] COLLATE "C")),
      array_agg(lower((parse_ident(wanted ->> 'name'))[1] COLLATE "C"))
    INTO kinds, words, schemas FROM tidemark_data.followed WHERE kind IN ('VIEW', 'ROUTINE') AND wanted ->> 'name' = ANY (latest);
    latest := ARRAY(
      SELECT wanted ->> 'name' FROM tidemark_data.followed
      WHERE kind IN ('VIEW', 'ROUTINE')
        AND CASE WHEN wanted -> 'mentions' ?| latest THEN true WHEN wanted -> 'traits' ? 'LATE_BINDING' THEN EXISTS (
          SELECT FROM unnest(kinds, words, schemas) used(used_kind, word, its_schema), lower((wanted ->> 'sql') COLLATE "C") body
          WHERE CASE WHEN strpos(body, word) > 0 THEN body ~ format(
            CASE used_kind WHEN 'ROUTINE' THEN '([^\w."]|[^.]"|%s"?)%s"?\s*[(]' ELSE '((from|join|table)\M|,|%s)[\s("]*%s\W' END,
            format('(%s"?|[\s/])[.]', regexp_replace(its_schema COLLATE "C", '\W', '..?', 'g')),
            regexp_replace(word COLLATE "C", '\W', '.', 'g')) END) END
      EXCEPT SELECT unnest(readers));
  END LOOP;
  WITH gone AS (DELETE FROM tidemark_data.catalog_reader WHERE name <> ALL (readers) RETURNING name),
    added AS (INSERT INTO tidemark_data.catalog_reader SELECT unnest(readers) ON CONFLICT DO NOTHING RETURNING name)
  SELECT ARRAY(TABLE gone UNION TABLE added) INTO latest;
  UPDATE tidemark_data.followed SET due_at = 0, made = NULL WHERE latest <> '{}' AND kind = 'TABLE' AND wanted -> 'mentions' ?| latest;
END $$;

CREATE FUNCTION tidemark_data.require_no_catalog_reader(wanted jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  reader text := (SELECT min(name) FROM tidemark_data.catalog_reader WHERE wanted -> 'mentions' ? name);
BEGIN
  IF reader IS NOT NULL THEN
    RAISE 'it uses %, which would tell of the replica''s catalogs', reader;
  END IF;
END $$;
