-- Puts a notice into the log, inside the transaction of any DDL that might matter. It must never
-- make that DDL fail, so on any error it reports an unknown change, which holds the replica.
DECLARE
  what text;
  keyless regclass;
BEGIN
  IF tg_event = 'table_rewrite' THEN
    -- The reasons 2 and 4 are a new default and a new type: both change values and send no rows.
    IF pg_event_trigger_table_rewrite_reason() & 6 <> 0
       AND pg_event_trigger_table_rewrite_oid() IN (SELECT t.oid FROM ({tables}) t) THEN
      PERFORM pg_logical_emit_message(true, '{name}',
        format('rewritten %s on %s', tg_tag, pg_event_trigger_table_rewrite_oid()::regclass));
    END IF;
    RETURN;
  ELSIF tg_event = 'sql_drop' THEN
    SELECT object_identity INTO what FROM pg_event_trigger_dropped_objects() WHERE original AND NOT is_temporary;
  ELSE
    SELECT object_identity INTO what FROM pg_event_trigger_ddl_commands()
    WHERE classid IS NOT NULL AND schema_name IS DISTINCT FROM 'pg_temp';
  END IF;
  IF NOT FOUND THEN
    RETURN;
  END IF;
  PERFORM pg_logical_emit_message(true, '{name}', format('%s %s on %s', {name}.fingerprint(), tg_tag, what));

  -- Updates of a published table would fail without a key, or with a generated column in its replica
  -- identity. The notice has stopped the replica anyway.
  LOOP
    SELECT r.prrelid INTO keyless
    FROM pg_publication p JOIN pg_publication_rel r ON r.prpubid = p.oid JOIN pg_class c ON c.oid = r.prrelid
    WHERE p.pubname = '{name}' AND (c.oid NOT IN (SELECT t.oid FROM ({tables}) t WHERE t.key_index IS NOT NULL)
      OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated <> '' AND NOT attisdropped));
    EXIT WHEN NOT FOUND;
    EXECUTE format('ALTER PUBLICATION {name} DROP TABLE ONLY %s', keyless);
  END LOOP;
EXCEPTION WHEN OTHERS THEN
  PERFORM pg_logical_emit_message(true, '{name}', format('unknown %s (%s)', tg_tag, SQLERRM));
END
