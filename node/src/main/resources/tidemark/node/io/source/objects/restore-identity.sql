-- Gives the unpublished table $1 the replica identity back that it had before Tidemark, unless another publication has
-- come to need the present one. Another Tidemark's keeps the note too, and restores the identity in its turn.
-- The table's owner can write the note, so it may only lead to what the owner could do. REPLICA IDENTITY USING INDEX is
-- never run: it evaluates the predicate of whichever index has the name just then, with the caller's rights.
DECLARE
  identity_index oid;
  note text := {name}.identity_note($1);
  others name[] := ARRAY(
    SELECT pubname FROM pg_publication p
    WHERE (pubupdate OR pubdelete)
      AND (
        puballtables
          OR oid IN (
            SELECT prpubid FROM pg_publication_rel WHERE prrelid IN (SELECT $1 UNION SELECT pg_partition_ancestors($1)))
          OR oid IN (
            SELECT pnpubid FROM pg_publication_namespace JOIN pg_class c ON relnamespace = pnnspid
            WHERE c.oid IN (SELECT $1 UNION SELECT pg_partition_ancestors($1)))));
BEGIN
  IF others <> '{}' THEN
    IF NOT EXISTS (
      SELECT FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid
      WHERE prrelid = $1 AND pubname = ANY (others) AND pubname ^@ 'tidemark_') THEN
      PERFORM {name}.run_own_ddl(format('COMMENT ON TYPE %s[] IS NULL', $1::regclass), true);
    END IF;
    RETURN;
  END IF;

  PERFORM {name}.lock_briefly($1, 'ACCESS EXCLUSIVE');
  -- What the command would ask of the index.
  SELECT indexrelid INTO identity_index FROM pg_index JOIN pg_class ON oid = indexrelid
  WHERE indrelid = $1 AND note = 'USING INDEX ' || relname
    AND indisunique AND indimmediate AND indisvalid AND indpred IS NULL AND indexprs IS NULL
    AND NOT EXISTS (
      SELECT FROM pg_attribute WHERE attrelid = $1 AND attnum = ANY (indkey[:indnkeyatts - 1]) AND NOT attnotnull);
  IF identity_index IS NULL THEN
    PERFORM {name}.set_identity($1, CASE note WHEN 'NOTHING' THEN note ELSE 'DEFAULT' END, NULL, true);
  ELSIF has_table_privilege('pg_class', 'UPDATE') THEN
    PERFORM {name}.set_identity($1, 'DEFAULT', NULL, true);
    UPDATE pg_index SET indisreplident = true WHERE indexrelid = identity_index;
    UPDATE pg_class SET relreplident = 'i' WHERE oid = $1;
  ELSE
    PERFORM {name}.run_own_ddl(format('COMMENT ON TYPE %s[] IS NULL', $1::regclass), true);
    RAISE WARNING 'table % keeps the replica identity that Tidemark gave it. For its own, have its owner run: %',
      $1::regclass, format('ALTER TABLE %s REPLICA IDENTITY USING INDEX %I;', $1::regclass, substr(note, 13))
      USING ERRCODE = 'TM005';
  END IF;
END
