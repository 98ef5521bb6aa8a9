-- Runs the statement $1 without firing the user's event triggers. If that is impossible, as it is before PostgreSQL 17
-- for a trigger that is enabled ALWAYS, it raises TM004, unless $2 says to run it all the same.
DECLARE
  modes "char"[] := ARRAY(
    SELECT evtenabled FROM pg_event_trigger
    WHERE evtname !~ '^tidemark_[0-9a-f]{12}_' AND evtenabled <> 'D'
      AND evtevent IN ('ddl_command_start', 'ddl_command_end', 'sql_drop')
      AND coalesce(
        evttags && '{ALTER TABLE,ALTER PUBLICATION,COMMENT,CREATE FUNCTION,DROP PUBLICATION,GRANT}', true));
  setting text := CASE
    WHEN current_setting('server_version_num')::int >= 170000 THEN 'event_triggers' ELSE 'session_replication_role' END;
  silent text;
  earlier text;
  marker text := coalesce(current_setting('{name}.own_ddl', true), '');
BEGIN
  -- An old snapshot may not see every trigger.
  IF modes <> '{}' OR current_setting('transaction_isolation') <> 'read committed' THEN
    IF NOT has_parameter_privilege(setting, 'SET') THEN
      setting := 'session_replication_role';
    END IF;
    silent := CASE WHEN setting = 'event_triggers' THEN 'off' WHEN 'A' = ANY (modes) THEN NULL
                   WHEN 'R' <> ALL (modes) THEN 'replica' WHEN 'O' <> ALL (modes) THEN 'origin' END;
    BEGIN
      IF silent IS NULL THEN
        RAISE insufficient_privilege;
      ELSIF current_setting(setting) <> silent THEN
        earlier := current_setting(setting);
        PERFORM set_config(setting, silent, true);
      END IF;
    EXCEPTION WHEN insufficient_privilege THEN
      earlier := NULL;
      IF modes <> '{}' AND NOT $2 THEN
        RAISE 'an event trigger cannot be kept from firing' USING ERRCODE = 'TM004';
      END IF;
      PERFORM set_config('search_path', {trigger_path}, true);
    END;
  END IF;
  PERFORM set_config('{name}.own_ddl', {name}.seal('own DDL'), true);
  EXECUTE $1;
  PERFORM pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true);
  PERFORM set_config('{name}.own_ddl', marker, true);
  IF earlier IS NOT NULL THEN
    PERFORM set_config(setting, earlier, true);
  END IF;
END
