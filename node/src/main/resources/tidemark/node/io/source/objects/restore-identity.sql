-- Gives the unpublished table $1 the replica identity back that it had before Tidemark, unless another publication has
-- come to need the present one. Another Tidemark's keeps the note too, and restores the identity in its turn.
DECLARE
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
  IF others = '{}' THEN
    BEGIN
      PERFORM {name}.set_identity(
        $1, CASE WHEN note ^@ 'USING INDEX ' THEN format('USING INDEX %I', substr(note, 13)) ELSE note END, NULL, true);
    EXCEPTION WHEN undefined_object OR wrong_object_type OR feature_not_supported THEN
      PERFORM {name}.set_identity($1, 'DEFAULT', NULL, true); -- That index is gone, or no longer fit.
    END;
  ELSIF NOT EXISTS (SELECT FROM unnest(others) other WHERE other ^@ 'tidemark_') THEN
    PERFORM {name}.run_own_ddl(format('COMMENT ON TYPE %s[] IS NULL', $1::regclass), true);
  END IF;
END
