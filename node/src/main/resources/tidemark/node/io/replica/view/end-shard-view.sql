-- Keeps a shard's view for the heads that read below {until}. It follows its table through every move and rename, and a
-- dropped column keeps its values, so up to there it stays right. A quarantine may end before the view goes, so
-- that is written into it.
DECLARE
  view regclass := to_regclass('{shard}');
  highest int8 := (SELECT least({until}, min(lsn)) - 1 FROM tidemark.quarantined WHERE relation = {relation});
BEGIN
  IF view IS NOT NULL THEN
    EXECUTE format(
      'CREATE OR REPLACE VIEW %s AS SELECT %s, _tm_lowest, '
        'CASE WHEN _tm_highest > %s THEN %3$s ELSE _tm_highest END AS _tm_highest, _tm_fence, _tm_refuse '
        'FROM (%4$s) earlier',
      view, {columns}, highest, rtrim(pg_get_viewdef(view), ';'));
    COMMENT ON VIEW {shard} IS 'retired at {until}';
  END IF;
END
