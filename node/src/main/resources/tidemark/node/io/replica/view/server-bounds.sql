-- For view.sql on a single server. Most versions are current, and older than the plan. Only for the others is the LSN
-- looked up. A tag passes its bound's test against the LSN (see tags.sql), and makes the first argument null.
(CASE WHEN coalesce(
    CASE
        WHEN tidemark_data.at_most(9223372036854775807, _tm_to) THEN true
        WHEN tidemark_data.at_most(_tm_to, (SELECT tidemark.lsn())) THEN false
        WHEN tidemark_data.at_most(_tm_to, 4611686018427387903) THEN true END
      AND (tidemark_data.at_most(_tm_from, _tm_floor) OR tidemark_data.at_most(_tm_from, (SELECT tidemark.lsn())))
      AND (tidemark_data.at_most(-4611686018427387903, _tm_from)
        OR tidemark_data.at_most((SELECT -tidemark_data.last_shown_tag()), _tm_from) OR NULL),
    tidemark_data.tags_show(_tm_from, _tm_to, (SELECT tidemark_data.hidden_tags(NULL))))
  THEN 1 END) IS NOT NULL
