-- Makes the schema and everything in it private, whatever ALTER DEFAULT PRIVILEGES grants on new objects.
DO $revoke$
DECLARE
  role text;
  own_type regtype;
BEGIN
  FOR role IN
    SELECT DISTINCT grantee::regrole::text FROM pg_default_acl, aclexplode(defaclacl)
    WHERE grantee <> 0 AND grantee <> defaclrole AND pg_get_userbyid(defaclrole) = current_user
    UNION ALL SELECT 'PUBLIC'
  LOOP
    EXECUTE format('REVOKE ALL ON ALL FUNCTIONS IN SCHEMA {name} FROM %1$s;
      REVOKE ALL ON ALL TABLES IN SCHEMA {name} FROM %1$s; REVOKE ALL ON ALL SEQUENCES IN SCHEMA {name} FROM %1$s;
      REVOKE ALL ON SCHEMA {name} FROM %1$s', role);
    FOR own_type IN SELECT oid FROM pg_type WHERE typnamespace = '{name}'::regnamespace AND typelem = 0 LOOP
      EXECUTE format('REVOKE ALL ON TYPE %s FROM %s', own_type, role);
    END LOOP;
  END LOOP;
END $revoke$;
