-- A REVOKE on a placeholder would go with it, and the role could read the table again. An event trigger is not told
-- what the statement is about, but that has just written the row of the view, or of a column that has privileges.
-- Those are the only rows that an older snapshot has of a relation, which may then be a placeholder too.
CREATE FUNCTION tidemark_data.refuse_grant() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER
  SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  refused regclass;
  before text := current_setting('tidemark.own_session', true);
BEGIN
  IF before = 'on' THEN
    RETURN;
  END IF;
  SELECT relation INTO refused
  FROM (
    SELECT oid, xmin FROM pg_class WHERE age(xmin) <= 0
    UNION ALL SELECT attrelid, xmin FROM pg_attribute WHERE age(xmin) <= 0) written(relation, writer)
  WHERE CASE
    WHEN relation IN (SELECT tidemark_data.placeholders())
      OR NOT EXISTS (SELECT FROM pg_rewrite WHERE ev_class = relation)
        AND NOT EXISTS (SELECT FROM pg_class WHERE oid = relation AND relkind <> 'v')
    THEN tidemark_data.is_own_id(writer) END;
  IF FOUND THEN
    RAISE 'the privileges of % cannot be changed while a placeholder has its name, or in an older snapshot', refused
      USING ERRCODE = '40001', HINT = 'Try again in a new transaction, once the table is open. See "tidemark status".';
  END IF;
  -- Users' views on a former view go by its grants.
  PERFORM set_config('tidemark.own_session', 'on', true);
  PERFORM tidemark_data.grant_formers(relation)
  FROM (SELECT oid FROM pg_class WHERE age(xmin) <= 0 UNION SELECT attrelid FROM pg_attribute WHERE age(xmin) <= 0) written(relation)
  WHERE EXISTS (SELECT FROM pg_class WHERE relnamespace = to_regnamespace('tidemark_retired_views'));
  PERFORM set_config('tidemark.own_session', coalesce(before, ''), true);
END $$;

-- A publication of Tidemark's tables would send rows that are not published, and forbid changes to those without a key.
CREATE FUNCTION tidemark_data.refuse_publication() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF EXISTS (
    SELECT FROM pg_publication_tables JOIN pg_publication USING (pubname)
    WHERE schemaname IN ('tidemark', 'tidemark_data') AND (pubupdate OR pubdelete)) THEN
    RAISE 'Tidemark''s own tables cannot be published' USING ERRCODE = '0A000',
      HINT = 'Name your own tables in the publication, or create it after a promotion.';
  END IF;
END $$;

-- A view or a function that is made on a placeholder would never work, and a table would copy its columns. Each such
-- command has locked it, or made something depend on its row type. A view that an older snapshot lacks may be one too.
CREATE FUNCTION tidemark_data.refuse_use() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER
  SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  placeholders oid[];
  refused regclass;
BEGIN
  -- A restore in one transaction ends with a refresh, and has locked the placeholders of its dump by then.
  IF current_setting('tidemark.own_session', true) = 'on' OR tg_tag = 'REFRESH MATERIALIZED VIEW' THEN
    RETURN;
  END IF;
  PERFORM tidemark_data.refuse_publication() WHERE tg_tag IN ('CREATE PUBLICATION', 'ALTER PUBLICATION');
  placeholders := ARRAY(SELECT tidemark_data.placeholders());
  IF placeholders = '{}' AND current_setting('transaction_isolation') = 'read committed' THEN
    RETURN;
  END IF;
  SELECT relation INTO refused FROM pg_locks
  WHERE pid = pg_backend_pid() AND locktype = 'relation' AND CASE
    WHEN relation = ANY (placeholders) THEN true
    WHEN NOT EXISTS (SELECT FROM pg_class WHERE oid = relation) AND relation::regclass::text <> relation::text
      THEN (pg_identify_object('pg_class'::regclass, relation, 0)).type = 'view' END
  UNION ALL
  SELECT typrelid FROM pg_type y JOIN pg_depend d ON refclassid = y.tableoid AND refobjid IN (y.oid, typarray)
  WHERE y.oid = ANY (ARRAY(SELECT reltype FROM pg_class WHERE oid = ANY (placeholders))) AND deptype = 'n'
    AND (classid, objid) IN (SELECT classid, objid FROM pg_event_trigger_ddl_commands());
  IF FOUND THEN
    RAISE 'nothing can be made on % while a placeholder has its name, or in an older snapshot', refused
      USING ERRCODE = '40001', HINT = 'Try again in a new transaction, once the table is open. See "tidemark status".';
  END IF;
END $$;

-- The owner of a schema may drop what is in it, or rename it, and could then put its own rows under a table's name.
CREATE FUNCTION tidemark_data.refuse_removal() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER
  SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  refused text;
BEGIN
  IF pg_has_role(session_user, current_user, 'MEMBER') OR to_regclass('tidemark.promotion') IS NOT NULL THEN
    RETURN;
  ELSIF tg_event = 'sql_drop' THEN
    SELECT 'view ' || object_identity INTO refused FROM pg_event_trigger_dropped_objects()
    WHERE object_type = 'view' AND EXISTS (SELECT FROM tidemark_data.followed WHERE relation = objid AND kind = 'TABLE');
  ELSE
    SELECT 'schema ' || quote_ident(name) INTO refused FROM pg_event_trigger_ddl_commands() JOIN tidemark_data.view_schema ON schema = objid
    WHERE object_identity <> quote_ident(name)
      AND EXISTS (SELECT FROM pg_class WHERE CASE WHEN relnamespace = objid THEN tidemark.is_replicated_view(oid) END);
  END IF;
  IF FOUND THEN
    RAISE 'permission denied for %', refused USING ERRCODE = '42501', DETAIL = 'Readers find a replicated table by that name.',
      HINT = 'Change it on the source, or exclude the table.';
  END IF;
END $$;

-- They stay: a session that is amid a transaction would not notice a new one before its next statement has run.
-- Tidemark's role may become a superuser later, so this is not only for the installation.
CREATE FUNCTION tidemark_data.guard_placeholders() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT current_setting('is_superuser')::bool THEN
    RETURN;
  END IF;
  IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'tidemark_placeholders') THEN
    CREATE EVENT TRIGGER tidemark_placeholders ON ddl_command_end WHEN TAG IN ('GRANT', 'REVOKE')
      EXECUTE FUNCTION tidemark_data.refuse_grant();
    ALTER EVENT TRIGGER tidemark_placeholders ENABLE ALWAYS;
  END IF;
  IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'tidemark_placeholders_use') THEN
    CREATE EVENT TRIGGER tidemark_placeholders_use ON ddl_command_end EXECUTE FUNCTION tidemark_data.refuse_use();
    ALTER EVENT TRIGGER tidemark_placeholders_use ENABLE ALWAYS;
  END IF;
  IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'tidemark_views_stay') THEN
    CREATE EVENT TRIGGER tidemark_views_stay ON sql_drop EXECUTE FUNCTION tidemark_data.refuse_removal();
  END IF;
  IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'tidemark_schemas_stay') THEN
    CREATE EVENT TRIGGER tidemark_schemas_stay ON ddl_command_end WHEN TAG IN ('ALTER SCHEMA')
      EXECUTE FUNCTION tidemark_data.refuse_removal();
  END IF;
END $$;
SELECT tidemark_data.guard_placeholders();
