-- A cut-off lacks a table that awaits its resync, so the source keeps two notes by which to refuse one; see OwedResyncs.
-- Capture writes "resyncing". The triggers write "lost_rows", for the time until capture has read their commit.

-- Returns the note $1 as it was, and sets it to $2 unless that is null. It is null if the note cannot be had at once.
CREATE FUNCTION {name}.swap_note(text, oid) RETURNS oid
  LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '1ms' AS $body$
DECLARE
  note regclass;
  was oid;
BEGIN
  -- Once the notes' schema has been dropped, others can make one of its name.
  SELECT oid INTO STRICT note FROM pg_class
  WHERE oid = to_regclass(format('{name}_notes.%I', $1)) AND pg_has_role(relowner, current_user, 'MEMBER');
  was := coalesce(pg_sequence_last_value(note), 0) & 4294967295;
  IF $2 <> was THEN
    PERFORM setval(note, $2::int8);
  END IF;
  RAISE SQLSTATE 'TM000'; -- Releases the lock. A rollback does not undo setval.
EXCEPTION WHEN OTHERS THEN
  RETURN was;
END $body$;

-- The table that "lost_rows" names, by its new file or by that of its new primary key. A rollback takes those away.
CREATE FUNCTION {name}.table_with_lost_rows(OUT id oid, OUT filenode oid, OUT key_version int8)
  LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $body$
DECLARE
  file oid := {name}.swap_note('lost_rows', NULL);
BEGIN
  IF file <> 0 THEN
    SELECT c.oid, c.relfilenode, {key_version} INTO id, filenode, key_version
    FROM pg_class noted, pg_class c
    WHERE noted.relfilenode = file
      AND c.oid = coalesce((SELECT indrelid FROM pg_index WHERE indexrelid = noted.oid AND indisprimary), noted.oid)
      AND {kind} = 'TABLE';
  END IF;
END $body$;

-- For a trigger whose command has left the relation $1 with rows that the WAL does not show: a table, or its new key.
CREATE FUNCTION {name}.note_lost_rows(oid) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $body$
BEGIN
  -- The note has room for one, so the transaction also keeps a list of its own.
  PERFORM set_config(
    '{name}.lost_tables',
    concat_ws(
      ',', nullif(current_setting('{name}.lost_tables', true), ''),
      coalesce((SELECT indrelid FROM pg_index WHERE indexrelid = $1 LIMIT 1), $1)),
    true);
  IF ({name}.table_with_lost_rows()).id IS NULL THEN
    PERFORM {name}.swap_note('lost_rows', pg_relation_filenode($1));
  END IF;
EXCEPTION WHEN OTHERS THEN
  NULL; -- The user's command must not fail for that.
END $body$;

-- For the trigger on sql_drop. If one ALTER TABLE drops a table's key and adds another, no trigger sees it without a key.
-- The former key's columns are not known any more, so any new key counts.
CREATE FUNCTION {name}.note_replaced_key() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $body$
BEGIN
  IF EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE object_type = 'index' AND NOT is_temporary) THEN
    PERFORM {name}.note_lost_rows(indexrelid)
    FROM pg_event_trigger_dropped_objects(),
      LATERAL (
        SELECT indexrelid, indrelid FROM pg_index
        WHERE indisprimary AND {is_own_row} AND indrelid = (
          SELECT oid FROM pg_class
          WHERE relname = address_names[2]::name
            AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = address_names[1]::name LIMIT 1)
          LIMIT 1)
        OFFSET 0) new_key
    WHERE object_type = 'table constraint' AND NOT is_temporary AND pg_relation_size(indrelid) > 0;
  END IF;
END $body$;

-- Notes that the table $1 awaits its resync, or none. With $2, capture has read the commit that "lost_rows" is about.
CREATE FUNCTION {name}.note_resyncing(oid, boolean) RETURNS void
  LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $body$
BEGIN
  IF {name}.swap_note('resyncing', $1) IS NOT NULL AND $2 THEN
    PERFORM {name}.swap_note('lost_rows', 0);
  END IF;
END $body$;

-- Fails if a cut-off of the name $1 is known to lack a table. The notes are read in the opposite order of their writing.
CREATE FUNCTION {name}.require_whole_cutoff(text) RETURNS void
  LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $body$
DECLARE
  lacking regclass := coalesce(
    (SELECT oid FROM pg_class c
     WHERE oid = ANY (string_to_array(current_setting('{name}.lost_tables', true), ',')::oid[]) AND {kind} = 'TABLE' LIMIT 1),
    ({name}.table_with_lost_rows()).id, {name}.swap_note('resyncing', NULL), 0);
BEGIN
  IF pg_relation_filenode(lacking) IS NOT NULL AND {name}.is_selected(lacking) AND {is_installed} THEN
    RAISE 'cut-off "%" would lack table %', $1, lacking USING ERRCODE = '55000',
      DETAIL = 'The table awaits its resync, as after CREATE TABLE AS, a rewrite or a new key.',
      HINT = 'Commit such a change first, and create the cut-off once "tidemark wait --whole" has returned. '
        'Or give a new table its key before its rows, or name the table in "exclude".';
  END IF;
END $body$;
