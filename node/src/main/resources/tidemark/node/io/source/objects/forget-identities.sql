-- Runs at the end of ALTER TABLE. If the user has just chosen a table's replica identity, it is no longer Tidemark's to
-- change or to give back, so the note of set-identity.sql goes. FULL upon FULL leaves no trace in the catalogs, and
-- only the text shows it. A false match leaves the table as it is.
DECLARE
  context text;
  t record;
BEGIN
  GET DIAGNOSTICS context = PG_CONTEXT;
  FOR t IN
    SELECT DISTINCT objid, lower((parse_ident(object_identity))[2] COLLATE "C") AS name,
      (SELECT relreplident FROM pg_class WHERE oid = objid ORDER BY NOT {is_own_row} LIMIT 1) AS identity
    FROM pg_event_trigger_ddl_commands() WHERE CASE WHEN object_type = 'table' THEN {name}.identity_note(objid) <> '' END
  LOOP
    CONTINUE WHEN t.identity IN ('f', 'd')
      AND NOT EXISTS (
        SELECT
        FROM concat_ws(
            ';', context, current_query(),
            -- The call stack has only the name of such a function.
            (SELECT string_agg(prosrc, ';')
             FROM regexp_matches(context, 'SQL function "([^"]*)"', 'g') called JOIN pg_proc ON proname = called[1]::name)
          ) statements,
          string_to_table(lower(statements COLLATE "C"), ';') statement
        WHERE statement ~ ('\mreplica\M.*\midentity\M.*\m' || CASE t.identity WHEN 'f' THEN 'full' ELSE 'default' END)
          AND (t.name ~ '\W' OR t.name = ANY (regexp_split_to_array(statement, '\W+'))));
    BEGIN
      PERFORM {name}.run_own_ddl(
        format('COMMENT ON TYPE %s[] IS NULL', t.objid::regclass), NOT has_table_privilege('pg_description', 'DELETE'));
    EXCEPTION WHEN SQLSTATE 'TM004' THEN
      -- As the last resort of set-identity.sql.
      DELETE FROM pg_description
      WHERE (classoid, objoid) = ('pg_type'::regclass, (t.objid::regclass || '[]')::regtype);
    END;
  END LOOP;
END
