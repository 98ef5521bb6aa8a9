-- What a former source has for as long as it is a replica. Its promotion removes these (see ReplicaRemains).

-- The extensions that the new primary has too. They are not this replica's own, and go if the primary drops them.
CREATE TABLE IF NOT EXISTS tidemark.sources_extensions (extension name PRIMARY KEY);

-- A client that still has this address may turn read-only off, as drivers do. Most roles have lost their schemas, and
-- can create a table only where an operator has let them since. Superusers and the database's owner cannot lose that,
-- so they have to say something that no client of a primary would.
CREATE OR REPLACE FUNCTION tidemark.refuse_stray_table() RETURNS event_trigger
  LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_setting('tidemark.own_session', true) IS DISTINCT FROM 'on' AND to_regclass('tidemark.promotion') IS NULL
    AND nullif(current_setting('tidemark.allow_own_data', true), '')::bool IS NOT TRUE
    AND (pg_has_role('pg_database_owner', 'USAGE') OR pg_has_role(session_user, 'pg_database_owner', 'USAGE'))
    AND EXISTS (
      SELECT FROM pg_event_trigger_ddl_commands()
      WHERE object_type = 'table' AND schema_name NOT IN ('pg_temp', 'tidemark', 'tidemark_data') AND NOT in_extension)
  THEN
    RAISE 'this database is no longer the primary' USING ERRCODE = '25006',
      HINT = 'For a table that only this replica has, run SET tidemark.allow_own_data = on first.';
  END IF;
END $$;

-- It takes the place of the one of seal-creation.sql.
DROP EVENT TRIGGER IF EXISTS tidemark_sealed;
CREATE EVENT TRIGGER tidemark_sealed ON ddl_command_end WHEN TAG IN ('CREATE TABLE', 'CREATE TABLE AS', 'SELECT INTO', 'CREATE SCHEMA')
  EXECUTE FUNCTION tidemark.refuse_stray_table();
ALTER EVENT TRIGGER tidemark_sealed ENABLE ALWAYS
