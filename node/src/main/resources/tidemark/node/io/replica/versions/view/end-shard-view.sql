-- Keeps a shard's view for the heads that read below {until}. It follows its table through every move and rename, and a
-- dropped column keeps its values, so up to there it stays right. A quarantine may end before the view goes, so
-- that is written into it.
-- The view of a dropped table is left to its readers as it is, since highest_planning() finds its end in "retiring".
DECLARE
  view regclass := to_regclass('{shard}');
  highest int8 := (SELECT least({until}, min(lsn)) - 1 FROM tidemark.quarantined WHERE relation = {relation});
BEGIN
  IF view IS NOT NULL AND highest = {until} - 1 AND EXISTS (
      SELECT FROM tidemark_data.retiring WHERE (relation, lsn) = ({relation}, {until})) THEN
    COMMENT ON VIEW {shard} IS 'retired at {until}';
  ELSIF view IS NOT NULL THEN
    EXECUTE (
      SELECT format(
        'CREATE OR REPLACE VIEW %s AS SELECT %s FROM (%s) earlier', view,
        string_agg(
          CASE attname
            WHEN '_tm_highest' THEN format('CASE WHEN %1$I > %2$s THEN %2$s ELSE %1$I END AS %1$I', attname, highest)
            ELSE quote_ident(attname) END,
          ', ' ORDER BY attnum),
        rtrim(pg_get_viewdef(view), ';'))
      FROM pg_attribute WHERE attrelid = view AND attnum > 0);
    IF highest = {until} - 1 THEN
      COMMENT ON VIEW {shard} IS 'retired at {until}';
    ELSE
      COMMENT ON VIEW {shard} IS 'retired at {until}, in quarantine';
    END IF;
  END IF;
END
