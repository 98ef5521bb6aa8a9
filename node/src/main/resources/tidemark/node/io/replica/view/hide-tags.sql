-- For view.sql on a single server. A version that has a tag for a bound passes that bound's test there (see tags.sql).
-- The tags are looked up only when such a version is met.
AND (CASE
  WHEN tidemark_data.at_most(_tm_from, -4611686018427387904)
    AND tidemark_data.is_among(_tm_from, (SELECT tidemark_data.hidden_tags(NULL))) THEN NULL
  WHEN NOT tidemark_data.at_most(_tm_to, 9223372036854775806) OR tidemark_data.at_most(_tm_to, 4611686018427387903)
    OR tidemark_data.is_among(_tm_to, (SELECT tidemark_data.hidden_tags(NULL))) THEN 1 END) IS NOT NULL
