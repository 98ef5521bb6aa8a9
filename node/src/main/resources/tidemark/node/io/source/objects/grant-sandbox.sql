DECLARE
  sandbox name := {role} || '_sandbox';
BEGIN
  IF NOT EXISTS (SELECT FROM pg_roles WHERE rolname = sandbox) THEN
    EXECUTE format('CREATE ROLE %I NOLOGIN', sandbox);
  END IF;
  EXECUTE format('GRANT %I TO %I', sandbox, {role});
  IF NOT has_database_privilege('public', current_database(), 'TEMP') THEN
    EXECUTE format('GRANT TEMPORARY ON DATABASE %I TO %I, %I', current_database(), sandbox, {role});
  END IF;
  BEGIN
    EXECUTE format('GRANT SET ON PARAMETER session_replication_role TO %I', {role});
  EXCEPTION WHEN insufficient_privilege THEN
    NULL; -- A hosted service's administrator may not. The application's event triggers then fire when a table is read.
  END;
END
