-- The settings that the source gives a role's sessions, by which its views and policies may go. The role's namesake gets
-- them for this database. The role "public" stands for all roles.

-- Those that have been made here, with their fields from tidemark.source_roles.
CREATE TABLE tidemark_data.role_settings (role name, name text, fields jsonb NOT NULL, PRIMARY KEY (role, name));

-- What is stored here for a role in a database, or for all databases if that is zero.
CREATE FUNCTION tidemark_data.stored_setting(role name, database oid, name text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  RETURN (
    SELECT substr(each, length(name) + 2) FROM pg_db_role_setting, unnest(setconfig) each
    WHERE setdatabase = database AND setrole = CASE role WHEN 'public' THEN 0 ELSE to_regrole(quote_ident(role))::oid END
      AND lower(each) ^@ (name || '=') LIMIT 1);
END $$;

CREATE FUNCTION tidemark_data.follow_settings(f tidemark_data.followed) RETURNS void LANGUAGE plpgsql SET enable_seqscan = on AS $$
DECLARE
  here oid := (SELECT oid FROM pg_database WHERE datname = current_database());
  due record;
  command text;
  parameter text;
  failures text[];
BEGIN
  FOR due IN
    SELECT role, name, given.fields, given.fields ->> 'value' AS value, made.fields AS before
    FROM (
        SELECT r.name, key, value FROM tidemark.source_roles r, jsonb_each(settings)
        WHERE (r.name = 'public' OR to_regrole(quote_ident(r.name)) IS NOT NULL)
          -- Tidemark's own sessions have to see the database's values of PostgreSQL's settings.
          AND (r.name <> session_user OR strpos(key, '.') > 0)) given(role, name, fields)
      FULL JOIN tidemark_data.role_settings made USING (role, name)
  LOOP
    command := CASE due.role WHEN 'public' THEN 'ALTER' ELSE format('ALTER ROLE %I IN', due.role) END || format(' DATABASE %I', current_database());
    parameter := (SELECT string_agg(quote_ident(part), '.') FROM string_to_table(due.name, '.') part);
    BEGIN
      IF due.value IS DISTINCT FROM coalesce(
          tidemark_data.stored_setting(due.role, here, due.name),
          CASE WHEN due.value IS NOT NULL THEN tidemark_data.stored_setting(due.role, 0, due.name) END) THEN
        -- A search path is a list, which a literal would make one name.
        PERFORM tidemark_data.run_printed(
          command || CASE WHEN due.value IS NULL THEN ' RESET ' || parameter
            WHEN due.name = 'search_path' THEN ' SET search_path FROM CURRENT' ELSE format(' SET %s = %L', parameter, due.value) END,
          jsonb_build_object(due.name, due.value));
      END IF;
      -- A dump of the roles has copied one that the source has reset since, and no database can hide that copy.
      IF due.value IS NULL AND due.before -> 'is_for_all_databases' = 'true' AND due.role <> 'public'
        AND (due.before ->> 'server_started')::timestamptz <> pg_postmaster_start_time()
        AND tidemark_data.stored_setting(due.role, 0, due.name) IS NOT NULL THEN
        EXECUTE format('ALTER ROLE %I RESET %s', due.role, parameter);
      END IF;
      IF due.fields IS DISTINCT FROM due.before THEN
        DELETE FROM tidemark_data.role_settings WHERE (role, name) = (due.role, due.name);
        INSERT INTO tidemark_data.role_settings SELECT due.role, due.name, due.fields WHERE due.fields IS NOT NULL;
      END IF;
    EXCEPTION
      WHEN internal_error OR unique_violation THEN
        RAISE lock_not_available USING MESSAGE = SQLERRM; -- Another session has changed the same row.
      WHEN syntax_error_or_access_rule_violation OR data_exception OR feature_not_supported OR cant_change_runtime_param THEN
        failures := failures || format('%s for %s: %s', due.name, due.role, SQLERRM);
    END;
  END LOOP;
  PERFORM tidemark_data.note_lack(f, left(array_to_string(failures, '; '), 500), ARRAY['SETTINGS']);
END $$;
