-- The event trigger on table_rewrite. It writes a SourceMessage.Rewriting into the WAL.
DECLARE
  _table oid := pg_event_trigger_table_rewrite_oid();
BEGIN
  IF pg_relation_is_publishable(_table) AND {is_installed} THEN
    PERFORM {name}.announce(
      'Rewriting', json_build_object('table', _table::int4, 'filenode', pg_relation_filenode(_table)::int8));
  END IF;
  -- For after-ddl.sql. The reasons are 1 for SET LOGGED, and 2 and 4 for a column. Another access method changes no row.
  IF pg_event_trigger_table_rewrite_reason() & (CASE WHEN pg_relation_is_publishable(_table) THEN 6 ELSE 1 END) <> 0
      AND pg_relation_size(_table) > 0 THEN
    PERFORM set_config(
      '{name}.rewritten', concat_ws(',', nullif(current_setting('{name}.rewritten', true), ''), _table), true);
  END IF;
END
