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
END
