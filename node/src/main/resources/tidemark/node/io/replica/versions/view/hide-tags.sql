-- For view.sql on a single server. A version that has a tag for a bound passes that bound's test there (see tags.sql).
-- The tags are looked up only if one may hide it, which makes the first argument null.
AND (CASE WHEN coalesce(
    (tidemark_data.at_most(9223372036854775807, _tm_to) OR tidemark_data.at_most(_tm_to, 4611686018427387903) OR NULL)
      AND (tidemark_data.at_most(-4611686018427387903, _tm_from)
        OR tidemark_data.at_most((SELECT -tidemark_data.last_shown_tag()), _tm_from) OR NULL),
    tidemark_data.tags_show(_tm_from, _tm_to, (SELECT tidemark_data.hidden_tags(NULL))))
  THEN 1 END) IS NOT NULL
