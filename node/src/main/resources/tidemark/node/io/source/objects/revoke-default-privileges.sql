-- Makes everything in the schema private, whatever ALTER DEFAULT PRIVILEGES grants on new objects.
-- The search path may be the application's, so names are qualified and operators match exactly.
DO $revoke$
DECLARE
  role text;
BEGIN
  FOR role IN
    SELECT DISTINCT grantee::regrole::text FROM pg_catalog.pg_default_acl, pg_catalog.aclexplode(defaclacl)
    WHERE grantee <> 0::oid AND grantee <> defaclrole AND pg_catalog.pg_get_userbyid(defaclrole) = current_user
    UNION ALL SELECT 'PUBLIC'
  LOOP
    EXECUTE pg_catalog.format('REVOKE ALL ON ALL FUNCTIONS IN SCHEMA {name} FROM %1$s;
      REVOKE ALL ON ALL TABLES IN SCHEMA {name} FROM %1$s; REVOKE CREATE ON SCHEMA {name} FROM %1$s', role);
  END LOOP;
END $revoke$;
