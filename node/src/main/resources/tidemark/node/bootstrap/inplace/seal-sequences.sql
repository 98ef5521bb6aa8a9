-- A session that overrides the default of read-only could still draw a value that the new primary gives too. So each
-- sequence is set to its end. No rollback undoes that, so where it was is committed first.
DO $$
DECLARE
  s record;
BEGIN
  FOR s IN SELECT pg_sequence.* FROM pg_sequence JOIN pg_class ON oid = seqrelid WHERE NOT relnamespace = ANY ({ours}) LOOP
    EXECUTE format(
      'INSERT INTO tidemark_switchover.sequences SELECT $1, last_value, is_called, $2 FROM %s ON CONFLICT DO NOTHING',
      s.seqrelid::regclass)
    USING s.seqrelid, s.seqcycle;
    COMMIT;
    IF s.seqcycle THEN
      EXECUTE format('ALTER SEQUENCE %s NO CYCLE', s.seqrelid::regclass);
    END IF;
    PERFORM setval(s.seqrelid, CASE WHEN s.seqincrement > 0 THEN s.seqmax ELSE s.seqmin END);
  END LOOP;
END $$
