-- New tables are published by an event trigger, as Tidemark's are.
CREATE PUBLICATION everything;
CREATE SCHEMA rig;
CREATE FUNCTION rig.publish() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER
  SET lock_timeout = '1s' AS $$
DECLARE
  t regclass;
BEGIN
  FOR t IN SELECT DISTINCT c.oid FROM pg_event_trigger_ddl_commands() JOIN pg_class c ON c.oid = objid
           WHERE relkind = 'r' AND relpersistence = 'p' AND relname !~ '^unpublished' LOOP
    BEGIN
      IF NOT EXISTS (SELECT FROM pg_index WHERE indrelid = t AND indisprimary AND indimmediate) THEN
        EXECUTE format('ALTER TABLE %s REPLICA IDENTITY FULL', t);
      END IF;
      EXECUTE format('ALTER PUBLICATION everything ADD TABLE ONLY %s', t);
    EXCEPTION WHEN OTHERS THEN
    END;
  END LOOP;
END $$;
CREATE EVENT TRIGGER publish ON ddl_command_end WHEN TAG IN ('CREATE TABLE', 'CREATE TABLE AS', 'SELECT INTO')
  EXECUTE FUNCTION rig.publish()
