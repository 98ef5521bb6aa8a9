-- A session that overrides the default of read-only could still draw a value that the new primary gives too. So each
-- sequence is set to its end. No rollback undoes that, so where it was is committed first.
DO $$
DECLARE
  found_one record;
BEGIN
  FOR found_one IN
    SELECT seqrelid, seqcycle FROM pg_sequence JOIN pg_class ON oid = seqrelid
    WHERE NOT relnamespace = ANY ({ours}) AND oid NOT IN (SELECT id FROM tidemark_switchover.sequences)
  LOOP
    EXECUTE format('INSERT INTO tidemark_switchover.sequences SELECT $1, last_value, is_called, $2 FROM %s', found_one.seqrelid::regclass)
    USING found_one.seqrelid, found_one.seqcycle;
  END LOOP;
  INSERT INTO tidemark_switchover.large_objects SELECT oid FROM pg_largeobject_metadata ON CONFLICT DO NOTHING;
  COMMIT;
  PERFORM tidemark_switchover.run(ARRAY(
    SELECT format('ALTER SEQUENCE %s NO CYCLE', id::regclass) FROM tidemark_switchover.sequences WHERE cycles));
  PERFORM setval(id, CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END)
  FROM tidemark_switchover.sequences JOIN pg_sequence ON seqrelid = id;
END $$
