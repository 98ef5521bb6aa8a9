-- Takes a generated column's parse tree as "tree" and its text as "expression". Returns, as JSON, all that its result
-- may depend on in this database. check-generated.sql decides which of that has to be the same on a replica.
SELECT (jsonb_build_object(
  'release', release, 'encoding', current_setting('server_encoding'), 'locale', locale,
  -- Minor releases differ in this.
  'right', CASE WHEN strpos(expression, '"right"(') > 0 THEN right('a', -2147483648) END,
  'collations', (
    SELECT jsonb_object_agg(id::regcollation::text, ({collation}))
    FROM (
      SELECT 100::oid UNION
      SELECT string_to_table(ids[1], ' ')::oid FROM regexp_matches(tree, ':inputcollids? (?:\(o )?([0-9 ]*[0-9])', 'g') ids
    ) used(id)
    WHERE id <> 0))
  -- The configurations that it names, or all if a row names one. A dictionary of the user's own may read a file.
  -- The stemmers are the same in 15 to 17. Unless the locale is C, words are told apart by the release's version of
  -- Unicode, which is the same in 16 and 17.
  || coalesce((
    SELECT jsonb_strip_nulls(jsonb_build_object(
      'stop_words', md5(string_agg(DISTINCT digest, ' ' ORDER BY digest)),
      'edited', string_agg(DISTINCT edited, ' ' ORDER BY edited),
      'text_search', CASE WHEN bool_or(c.oid >= 16384 OR d.oid >= 16384) THEN 'own' ELSE concat_ws(
      ' ',
      md5(string_agg(concat_ws(' ', cfgname, maptokentype, dictname, dictinitoption), ' '
                     ORDER BY cfgname, maptokentype, mapseqno)),
      CASE WHEN bool_or(dictname <> 'simple') THEN greatest(release, 17) END,
      CASE WHEN locale ~ 'LC_CTYPE ''C''$' THEN greatest(release, 19) WHEN release = 16 THEN 17 ELSE release END) END))
    FROM pg_ts_config c LEFT JOIN pg_ts_config_map ON mapcfg = c.oid LEFT JOIN pg_ts_dict d ON d.oid = mapdict,
      LATERAL (SELECT ({stop_words}) COLLATE "C" OFFSET 0) file(stop_words),
      LATERAL (SELECT split_part(stop_words, ' ', 1), nullif(split_part(stop_words, ' ', 2), '')) parts(digest, edited)
    WHERE tree ~ 'type 3734 '
      AND (
        tree ~ ':(var|result|refres)type 3734 |:consttype 3735 '
          OR strpos(expression, quote_literal(c.oid::regconfig) || '::regconfig') > 0)
    HAVING count(*) > 0), jsonb_build_object('text_search', NULL)))::text
FROM (SELECT current_setting('server_version_num')::int / 10000, ({locale}) LIMIT 1) server(release, locale)
