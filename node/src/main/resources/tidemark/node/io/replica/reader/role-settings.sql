-- The settings that the source gives a role's sessions, by which its views and policies may go. The role's namesake gets
-- them for this database. The role "public" stands for all roles.

-- What is stored here for a role, for all databases or for this one.
CREATE FUNCTION tidemark_data.stored_setting(role name, is_for_all_databases bool, name text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  RETURN (
    SELECT substr(each, length(name) + 2) FROM pg_db_role_setting, unnest(setconfig) each
    WHERE setdatabase = CASE WHEN is_for_all_databases THEN 0 ELSE (SELECT oid FROM pg_database WHERE datname = current_database()) END
      AND setrole = CASE role WHEN 'public' THEN 0 ELSE to_regrole(quote_ident(role))::oid END
      AND lower(each) ^@ (name || '=') LIMIT 1);
END $$;

-- First resets those that the source's roles have lost. A dump of the roles has copied the ones for all databases, and
-- no database can hide such a copy. On the source's own server there is no copy.
CREATE FUNCTION tidemark_data.follow_settings(f tidemark_data.followed) RETURNS void LANGUAGE plpgsql SET enable_seqscan = on AS $$
DECLARE
  due record;
  command text;
  parameter text;
  failures text[];
  statements jsonb := jsonb_build_object();
BEGIN
  FOR due IN
    SELECT r.name AS role, each.*
    FROM tidemark.source_roles r,
      LATERAL (
        SELECT key, value ->> 'value', false FROM jsonb_each(settings)
        UNION ALL
        SELECT substring(clause FROM 'SET (.*)'), NULL, clause ^@ 'SET ' FROM unnest(unsettled) clause
        WHERE clause ^@ 'IN DATABASE SET ' OR clause ^@ 'SET ' AND server_started <> pg_postmaster_start_time()
      ) each(name, value, is_for_all_databases)
    WHERE (r.name = 'public' OR to_regrole(quote_ident(r.name)) IS NOT NULL)
      -- Tidemark's own sessions have to see the database's values of PostgreSQL's settings.
      AND (r.name <> session_user OR strpos(each.name, '.') > 0)
    ORDER BY value NULLS FIRST
  LOOP
    IF due.name = 'default_transaction_isolation' AND due.value ~* '^read ' AND to_regclass('tidemark_data.head') IS NOT NULL THEN
      due.value := 'repeatable read'; -- See set_isolation_level().
    END IF;
    command := CASE
      WHEN due.is_for_all_databases THEN format('ALTER ROLE %I', due.role)
      WHEN due.role = 'public' THEN format('ALTER DATABASE %I', current_database())
      ELSE format('ALTER ROLE %I IN DATABASE %I', due.role, current_database()) END;
    parameter := (SELECT string_agg(quote_ident(part), '.') FROM string_to_table(due.name, '.') part);
    BEGIN
      IF due.value IS DISTINCT FROM coalesce(
          tidemark_data.stored_setting(due.role, due.is_for_all_databases, due.name),
          CASE WHEN due.value IS NOT NULL THEN tidemark_data.stored_setting(due.role, true, due.name) END) THEN
        -- A search path is a list, which a literal would make one name.
        PERFORM tidemark_data.run_printed(
          command || CASE WHEN due.value IS NULL THEN ' RESET ' || parameter
            WHEN due.name = 'search_path' THEN ' SET search_path FROM CURRENT' ELSE format(' SET %s = %L', parameter, due.value) END,
          jsonb_build_object(due.name, due.value));
      END IF;
    EXCEPTION
      WHEN internal_error OR unique_violation THEN
        RAISE lock_not_available USING MESSAGE = SQLERRM; -- Another session has changed the same row.
      WHEN syntax_error_or_access_rule_violation OR data_exception OR feature_not_supported OR cant_change_runtime_param THEN
        failures := failures || format('%s for %s: %s', due.name, due.role, SQLERRM);
        -- One of PostgreSQL's own changes the answer of any query, so the role is refused meanwhile.
        IF SQLSTATE = '42501' AND due.role <> 'public' AND strpos(due.name, '.') = 0 THEN
          statements := statements || jsonb_build_object(due.role, concat_ws('; ', statements ->> due.role::text, command || CASE
            WHEN due.value IS NULL THEN ' RESET ' || parameter
            ELSE format(' SET %s = %s', parameter, CASE due.name WHEN 'search_path' THEN due.value ELSE quote_literal(due.value) END) END));
        END IF;
    END;
  END LOOP;
  UPDATE tidemark.source_roles SET unset = statements ->> name::text WHERE unset IS DISTINCT FROM statements ->> name::text;
  PERFORM tidemark_data.note_lack(f, left(array_to_string(failures, '; '), 500), ARRAY['SETTINGS']);
END $$;
