-- Unpublishes the exclusively locked table $1 until the present ALTER TABLE ends; see resume-publishing.sql. The
-- setting "suspended" lists such tables, each as "oid entry seal proof,": the table, its former row in
-- pg_publication_rel, the seal of those two, and the result of write-proof.sql.
DECLARE
  id oid := $1;
  entry int8 := (SELECT {published_as} FROM pg_class c WHERE c.oid = $1 LIMIT 1);
  resumable boolean := coalesce(entry <> 0, false)
    AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = $1 AND attgenerated = 'v');
BEGIN
  -- Nothing is gained for SET UNLOGGED. A command that adds its first virtual column and alters it too costs a resync.
  PERFORM {name}.unpublish(id, false, NOT resumable);
  IF resumable THEN
    PERFORM set_config(
      '{name}.suspended',
      concat(
        current_setting('{name}.suspended', true),
        format('%s %s %s %s,', id, entry, {name}.seal(concat_ws(' ', 'suspended', id, entry)), {write_proof})),
      true);
  END IF;
END
