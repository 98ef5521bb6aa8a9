-- The body of a trigger's function: see CrossShardIndexes.
#variable_conflict use_variable
BEGIN
  IF tg_op = 'TRUNCATE' THEN
    TRUNCATE tidemark.{name};
    RETURN NULL;
  ELSIF tg_table_schema = 'tidemark' AND tg_table_name ^@ 'child' THEN
    RETURN NULL; -- A descendant's row is not in its parent's index; see ForeignTables.
  ELSIF tg_op = 'UPDATE' AND tidemark.digest_of(ROW({old})) = tidemark.digest_of(ROW({new})) THEN
    RETURN NULL;
  END IF;
  IF tg_op <> 'INSERT' THEN
    -- Several rows can be alike, where they have nulls or the index is partial.
    DELETE FROM tidemark.{name} WHERE ctid = (
      SELECT ctid FROM tidemark.{name} WHERE _tm_digest = (SELECT tidemark.digest_of(ROW({old})))
      LIMIT 1 FOR UPDATE SKIP LOCKED);
  END IF;
  IF tg_op <> 'DELETE' THEN
    INSERT INTO tidemark.{name} VALUES (tidemark.digest_of(ROW({new})), {new});
  END IF;
  RETURN NULL;
END
