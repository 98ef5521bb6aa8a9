-- ALTER DEFAULT PRIVILEGES applies to what Tidemark creates too, and a trigger on one of its tables would run with its
-- rights. So one of these is called in the transaction that creates a schema or a relation (see PrivateObjects).
CREATE FUNCTION tidemark.make_private(VARIADIC relations regclass[]) RETURNS void
  LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  statement text;
BEGIN
  FOR statement IN
    SELECT DISTINCT
      format('REVOKE ALL ON %s FROM %s', relation, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
    FROM unnest(relations) relation, LATERAL (SELECT relowner, relacl FROM pg_class WHERE oid = relation LIMIT 1) c,
      aclexplode(relacl)
    WHERE grantee <> relowner
  LOOP
    EXECUTE statement;
  END LOOP;
END $$;

-- A schema's owner can replace all that is in it, so a schema that another role has made beforehand is refused.
CREATE FUNCTION tidemark.make_schema_private(target regnamespace) RETURNS void
  LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  statement text;
BEGIN
  IF NOT (SELECT pg_has_role(nspowner, current_user, 'USAGE') FROM pg_namespace WHERE oid = target) THEN
    RAISE 'the schema % belongs to another role on the replica; rename or drop it', target USING ERRCODE = '42P06';
  END IF;
  FOR statement IN
    SELECT DISTINCT format(
      'REVOKE ALL ON SCHEMA %s FROM %s', target, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
    FROM pg_namespace, aclexplode(nspacl) WHERE oid = target AND grantee <> nspowner
  LOOP
    EXECUTE statement;
  END LOOP;
END $$;

-- All that has been installed so far. Every intended grant on a schema or a relation has to come after this.
SELECT tidemark.make_schema_private(n.oid),
  tidemark.make_private(VARIADIC ARRAY(SELECT oid::regclass FROM pg_class WHERE relnamespace = n.oid))
FROM pg_namespace n WHERE nspname IN ('tidemark', 'tidemark_data', 'tidemark_portions', 'tidemark_retired_views');

GRANT SELECT ON tidemark.quarantined, tidemark.source_roles, tidemark.extra_memberships, tidemark.not_carried, tidemark.replaced_views,
  tidemark.filter_versions, tidemark.carried_views, tidemark.cutoffs, tidemark.pins, tidemark_data.plan_for_each_role TO PUBLIC;
GRANT SELECT ON tidemark.lsn_offset, tidemark.unfollowed, tidemark_data.cursor_start TO PUBLIC;
GRANT SELECT ON tidemark.former_owners, tidemark.unlike_text_search TO PUBLIC;
GRANT SELECT ON tidemark.namesakes, tidemark.displaced, tidemark.contested_names, tidemark.doubtful_role, tidemark_data.as_owner_of_plans TO PUBLIC;
-- These views name tables, hosts and sessions, so they are for those who may see pg_stat_activity.
GRANT SELECT ON tidemark.status, tidemark.closed_tables, tidemark.channels, tidemark.nodes, tidemark.sites,
  tidemark.copies TO pg_monitor;
