-- For view.sql on a head, whose shards put each tag's LSN in its place.
(CASE WHEN tidemark_data.at_most(_tm_from, (SELECT tidemark.lsn())) THEN 1 END) IS NOT NULL
  AND (CASE WHEN NOT tidemark_data.at_most(_tm_to, (SELECT tidemark.lsn())) THEN 1 END) IS NOT NULL
