-- The event trigger on table_rewrite. It writes a SourceMessage.Rewriting into the WAL.
DECLARE
  _table oid := pg_event_trigger_table_rewrite_oid();
BEGIN
  IF pg_relation_is_publishable(_table) AND {is_installed} THEN
    PERFORM {name}.announce(
      'Rewriting', json_build_object('table', _table::int4, 'filenode', pg_relation_filenode(_table)::int8));
    -- For after-ddl.sql. Reason 8 is another access method, which changes no row.
    IF pg_event_trigger_table_rewrite_reason() <> 8 AND pg_relation_size(_table) > 0 THEN
      PERFORM set_config(
        '{name}.rewritten', concat_ws(',', nullif(current_setting('{name}.rewritten', true), ''), _table), true);
    END IF;
  END IF;
END
