-- A REVOKE on a placeholder would go with it, and the role could read the table again. An event trigger is not told
-- what the statement is about, but that has just written the row of the view, or of a column that has privileges.
-- Those are the only rows that an older snapshot has of a relation, which may then be a placeholder too.
CREATE FUNCTION tidemark_data.refuse_grant() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER
  SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  refused regclass;
BEGIN
  IF current_setting('tidemark.own_session', true) = 'on' THEN
    RETURN;
  END IF;
  SELECT relation INTO refused
  FROM (
    SELECT oid, age(xmin) FROM pg_class WHERE age(xmin) <= 0
    UNION SELECT attrelid, age(xmin) FROM pg_attribute WHERE age(xmin) <= 0) written(relation, row_age)
  WHERE CASE
    WHEN relation IN (SELECT tidemark_data.placeholders())
      OR NOT EXISTS (SELECT FROM pg_rewrite WHERE ev_class = relation)
        AND NOT EXISTS (SELECT FROM pg_class WHERE oid = relation AND relkind <> 'v')
    -- A later transaction's row is as young as those of our own savepoints, but is seen only once it is committed.
    THEN pg_xact_status((pg_current_xact_id()::text::int8 + age(pg_current_xact_id()::xid) - row_age)::text::xid8)
      IS DISTINCT FROM 'committed' END;
  IF FOUND THEN
    RAISE 'the privileges of % cannot be changed while a placeholder has its name, or in an older snapshot', refused
      USING ERRCODE = '40001', HINT = 'Try again in a new transaction, once the table is open. See "tidemark status".';
  END IF;
END $$;

-- It stays: a session that is amid a transaction would not notice a new one before its next statement has run.
DO $$ BEGIN
  IF current_setting('is_superuser')::bool THEN
    CREATE EVENT TRIGGER tidemark_placeholders ON ddl_command_end WHEN TAG IN ('GRANT', 'REVOKE')
      EXECUTE FUNCTION tidemark_data.refuse_grant();
    ALTER EVENT TRIGGER tidemark_placeholders ENABLE ALWAYS;
  END IF;
END $$;
