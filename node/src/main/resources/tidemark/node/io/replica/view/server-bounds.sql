-- For view.sql on a single server. Most versions are current, and older than the plan. Only for the others is the LSN
-- looked up, and the tags only for those that have one for a bound (see tags.sql). A tag passes its bound's test.
(CASE
  WHEN tidemark_data.at_most(9223372036854775807, _tm_to) AND tidemark_data.at_most(_tm_from, _tm_floor)
    AND (tidemark_data.at_most(-4611686018427387903, _tm_from)
      OR tidemark_data.at_most((SELECT -tidemark_data.last_shown_tag()), _tm_from)) THEN 1
  WHEN NOT tidemark_data.at_most(_tm_from, (SELECT tidemark.lsn())) THEN NULL
  WHEN tidemark_data.at_most(_tm_to, 4611686018427387903) AND tidemark_data.at_most(_tm_to, (SELECT tidemark.lsn())) THEN NULL
  WHEN tidemark_data.at_most(-4611686018427387903, _tm_from)
      AND (tidemark_data.at_most(9223372036854775807, _tm_to) OR tidemark_data.at_most(_tm_to, 4611686018427387903))
    OR tidemark_data.tags_show(_tm_from, _tm_to, (SELECT tidemark_data.hidden_tags(NULL))) THEN 1 END) IS NOT NULL
