-- For a row c of pg_class: whether it is a table of the user's own that "include" and "exclude" select.
(c.relkind IN ('r', 'p', 'f') AND c.relpersistence <> 't' AND c.relrewrite = 0
   AND NOT c.relnamespace::regnamespace::text ^@ 'pg_' AND c.relnamespace::regnamespace::text <> 'information_schema'
   AND (
     SELECT true FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e'
     LIMIT 1) IS NULL
   -- pg_repack copies a table into its own schema, swaps their files, and drops the copy.
   AND NOT (c.relnamespace::regnamespace::text = 'repack' AND (
     SELECT true FROM pg_depend WHERE classid = 'pg_namespace'::regclass AND objid = c.relnamespace AND deptype = 'e'
     LIMIT 1) IS NOT NULL)
   -- What a promotion has left, or has yet to remove, in a database that is now a source.
   AND NOT (
     (c.relnamespace::regnamespace::text IN ('tidemark', 'tidemark_data')
       OR c.relnamespace::regnamespace::text ^@ 'tidemark_retired_'
         AND NOT c.relnamespace::regnamespace::text ^@ 'tidemark_retired_tables')
     AND (SELECT true FROM pg_proc WHERE proname = 'run_as' AND pronamespace = to_regnamespace('tidemark') LIMIT 1) IS NOT NULL)
   AND {is_selected})
