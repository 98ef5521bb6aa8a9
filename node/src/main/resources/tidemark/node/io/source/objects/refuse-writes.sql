-- See SourceStop. A login trigger that writes has to admit Tidemark, which then overrides the default as it connects.
CREATE OR REPLACE FUNCTION {schema}.refuse_write() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF EXISTS (
      SELECT FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase
      WHERE datname = current_database() AND setrole = 0
        AND setconfig && ARRAY['default_transaction_read_only={provisional}', 'default_transaction_read_only={final}'])
    AND NOT (current_setting('application_name') ^@ 'tidemark '
      AND (SELECT source = 'client' FROM pg_settings WHERE name = 'default_transaction_read_only'))
  THEN
    RAISE 'this database has been stopped by "tidemark promote"' USING ERRCODE = '25006',
      DETAIL = 'What is committed here would not be in the promoted database.',
      HINT = 'Write to the promoted database. Resetting this database''s default_transaction_read_only lifts the stop.';
  END IF;
  RETURN NULL;
END $$;

-- The triggers are marked as internal, so that neither a dump nor a promotion takes them for the users' own.
CREATE OR REPLACE FUNCTION {schema}.guard(tables text[]) RETURNS void LANGUAGE plpgsql SET lock_timeout = '2s' AS $$
DECLARE
  target text;
BEGIN
  FOREACH target IN ARRAY tables LOOP
    BEGIN
      EXECUTE format(
        'CREATE TRIGGER {schema} BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s EXECUTE FUNCTION {schema}.refuse_write()',
        target);
      UPDATE pg_trigger SET tgenabled = 'A', tgisinternal = true WHERE (tgrelid, tgname) = (target::regclass, '{schema}');
    EXCEPTION WHEN lock_not_available OR deadlock_detected OR undefined_table THEN
      NULL;
    END;
  END LOOP;
END $$;
