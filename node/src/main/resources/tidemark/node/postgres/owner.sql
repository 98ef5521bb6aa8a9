-- For a table: its owner, whether that has our rights anyway, whether we can read it as them, and some code
-- that the planner might run for it and that someone without our rights has written.
SELECT relowner, relowner::regrole::text, pg_has_role(relowner, current_user, 'USAGE'),
       pg_has_role(relowner, CASE WHEN current_setting('server_version_num')::int >= 160000 THEN 'SET' ELSE 'MEMBER' END)
         AND (current_setting('is_superuser')::bool
              OR has_database_privilege(current_database(), 'TEMP') AND has_database_privilege(relowner, current_database(), 'TEMP'))
         AND NOT relforcerowsecurity
         AND has_schema_privilege(relowner, relnamespace, 'USAGE') AND has_table_privilege(relowner, c.oid, 'SELECT'),
       (SELECT min(pg_describe_object(refclassid, refobjid, 0)) FROM pg_depend
        WHERE (classid, objid) IN (SELECT 'pg_class'::regclass, indexrelid FROM pg_index
                                   WHERE indrelid = c.oid AND (indexprs IS NOT NULL OR indpred IS NOT NULL)
                                   UNION ALL SELECT tableoid, oid FROM pg_statistic_ext WHERE stxrelid = c.oid)
          AND NOT pg_has_role(CASE refclassid
            WHEN 'pg_proc'::regclass THEN (SELECT proowner FROM pg_proc WHERE oid = refobjid)
            WHEN 'pg_operator'::regclass THEN (SELECT oprowner FROM pg_operator WHERE oid = refobjid)
            WHEN 'pg_type'::regclass THEN (SELECT typowner FROM pg_type WHERE oid = refobjid AND typtype <> 'e') END, current_user, 'USAGE'))
FROM pg_class c WHERE oid = to_regclass(?)
