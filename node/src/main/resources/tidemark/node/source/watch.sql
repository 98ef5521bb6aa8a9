-- Puts a notice into the log, inside the transaction of any DDL that might matter. It must never
-- make that DDL fail, so on any error it reports an unknown change, which holds the replica.
DECLARE
  what text;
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
    WHERE classid IS NOT NULL AND coalesce(schema_name, '') NOT IN ('pg_temp', '{name}');
  END IF;
  IF NOT FOUND THEN
    RETURN;
  END IF;
  PERFORM pg_logical_emit_message(true, '{name}', format('%s %s on %s', {name}.fingerprint(), tg_tag, what));

  -- Updates of a published table would fail without a usable replica identity.
  PERFORM {name}.admit(r.prrelid) FROM pg_publication p JOIN pg_publication_rel r ON r.prpubid = p.oid
  WHERE p.pubname = '{name}' AND r.prrelid NOT IN (SELECT t.oid FROM ({tables}) t WHERE t.identified AND t.publishable);
EXCEPTION WHEN OTHERS THEN
  PERFORM pg_logical_emit_message(true, '{name}', format('unknown %s (%s)', tg_tag, SQLERRM));
END
