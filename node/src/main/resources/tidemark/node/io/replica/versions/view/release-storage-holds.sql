-- See StoragePolicy.releaseHolds. Storage that is to have a policy has another by now, which is for all roles.
DECLARE
  part regclass;
BEGIN
  FOR part IN
    SELECT polrelid FROM pg_policy WHERE polname = '_tm_limit' AND polroles <> ARRAY[0]::oid[]
      AND (SELECT relnamespace = 'tidemark_data'::regnamespace FROM pg_class WHERE oid = polrelid)
  LOOP
    EXECUTE format('DROP POLICY _tm_limit ON %1$s; ALTER TABLE %1$s DISABLE ROW LEVEL SECURITY', part);
  END LOOP;
END
