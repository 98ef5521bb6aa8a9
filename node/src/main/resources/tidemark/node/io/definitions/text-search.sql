-- The built-in text search configurations and all dictionaries, each with a digest of how it finds words.
-- A built-in configuration has a dictionary for 19 kinds of tokens, and is older than information_schema unless it has been altered.
SELECT id, word, name, digest,
  is_odd OR version > (SELECT xmin::text::int8 FROM pg_type WHERE typname = 'sql_identifier' AND oid < 16384) AS is_altered
FROM (
  SELECT oid, 'TEXT SEARCH CONFIGURATION', oid::regconfig::text, mapping.*
  FROM pg_ts_config,
    LATERAL (
      SELECT coalesce(md5(string_agg(concat_ws(' ', maptokentype, mapdict::regdictionary), ',' ORDER BY maptokentype, mapseqno)), ''),
        count(*) <> 19, max(xmin::text::int8)
      FROM pg_ts_config_map WHERE mapcfg = oid) mapping
  WHERE oid < 16384
  UNION ALL
  SELECT oid, 'TEXT SEARCH DICTIONARY', oid::regdictionary::text, md5(concat(dictinitoption)), false, xmin::text::int8 FROM pg_ts_dict
) own(id, word, name, digest, is_odd, version)
