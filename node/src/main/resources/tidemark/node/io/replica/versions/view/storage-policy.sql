-- See StoragePolicy. An empty condition means no policy.
-- The views' owner bypasses it, since a policy keeps most of a reader's conditions from using an index. Should it lose
-- that attribute, the policy still admits whom the views admit.
DECLARE
  condition text := {condition};
  part record;
  grouped regclass;
BEGIN
  FOR part IN
    SELECT oid::regclass AS name, relrowsecurity FROM pg_class
    WHERE oid = ANY ('{versions}'::regclass::oid || ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = '{versions}'::regclass) || ARRAY(
      -- Its earlier storage, which has not been swept yet.
      SELECT objid FROM pg_namespace n JOIN pg_depend ON (refclassid, refobjid) = (n.tableoid, n.oid)
      WHERE nspname ~ '^tidemark_retired_\d' AND classid = 'pg_class'::regclass AND (
        SELECT relkind = 'r' AND substring(relname FROM '_\d+$') = substring('{versions}' FROM '(_\d+)"?$')
          AND tidemark.has_trusted_owner(oid)
        FROM pg_class WHERE oid = objid)))
    ORDER BY oid
  LOOP
    IF part.relrowsecurity THEN
      EXECUTE format('DROP POLICY IF EXISTS _tm_limit ON %1$s; ALTER TABLE %1$s DISABLE ROW LEVEL SECURITY', part.name);
    END IF;
    IF condition <> '' THEN
      EXECUTE format('CREATE POLICY _tm_limit ON %1$s USING (%2$s); ALTER TABLE %1$s ENABLE ROW LEVEL SECURITY', part.name, condition);
      FOR grouped IN SELECT tidemark_data.groups_on(part.name) LOOP
        EXECUTE tidemark_data.suspension(grouped); -- It would lead past the policy.
      END LOOP;
    END IF;
  END LOOP;
  -- The tables that hold rows of any table on their way show none while one has a policy. A superuser need not lock them.
  FOR part IN
    SELECT oid::regclass AS name, NOT relrowsecurity AS secure FROM pg_class
    WHERE relnamespace = 'tidemark_data'::regnamespace AND relname IN ('stage', 'fragment', 'handover', 'inserted', 'former_row')
      AND relrowsecurity <> EXISTS (SELECT FROM pg_policy WHERE polname = '_tm_limit' AND polroles = ARRAY[0]::oid[])
    ORDER BY oid
  LOOP
    IF current_setting('is_superuser')::bool THEN
      UPDATE pg_class SET relrowsecurity = part.secure WHERE oid = part.name;
    ELSE
      EXECUTE format('ALTER TABLE %s %s ROW LEVEL SECURITY', part.name, CASE WHEN part.secure THEN 'ENABLE' ELSE 'DISABLE' END);
    END IF;
  END LOOP;
  IF condition <> '' AND current_setting('is_superuser')::bool THEN
    PERFORM tidemark_data.make_views_role();
    IF NOT (SELECT rolbypassrls FROM pg_roles WHERE rolname = 'tidemark_views') THEN
      BEGIN
        ALTER ROLE tidemark_views BYPASSRLS;
      EXCEPTION WHEN internal_error THEN
        NULL; -- Another session of this server has just done so.
      END;
    END IF;
  END IF;
END
