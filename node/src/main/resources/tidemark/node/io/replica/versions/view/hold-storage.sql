-- See StoragePolicy.hold. The policy has the name that a promotion and storage-policy.sql know, and admits the views' owner.
-- All are dropped in one transaction, so there are no more than the lock table has room for.
DECLARE
  part regclass;
BEGIN
  FOR part IN
    SELECT oid FROM pg_class
    WHERE EXISTS (
        SELECT FROM pg_auth_members
        WHERE roleid = 'pg_read_all_data'::regrole AND pg_get_userbyid(member) NOT IN ('tidemark_views', 'tidemark_as_superuser'))
      AND (SELECT count(*) FROM pg_policy WHERE polname = '_tm_limit' AND polroles <> ARRAY[0]::oid[]) < 10 * current_setting('max_locks_per_transaction')::int
      AND oid = ANY ('{versions}'::regclass::oid || ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = '{versions}'::regclass))
      AND NOT relrowsecurity
  LOOP
    EXECUTE format(
      'CREATE POLICY _tm_limit ON %1$s TO %2$s USING (true); ALTER TABLE %1$s ENABLE ROW LEVEL SECURITY', part,
      coalesce(to_regrole('tidemark_views')::text, 'CURRENT_USER'));
  END LOOP;
END
