-- A digest of the file of stop words of the built-in dictionary d. NULL if it has none, or unless Tidemark is a
-- superuser: where an administrator has installed the triggers for another role, both have to get the same.
-- If the file has been written since PostgreSQL was installed, a blank and that time follow, so that an edit which is
-- undone shows too. "/unread" follows while there is a session from before then, which keeps what it has read.
-- Other roles may not even name these functions in a query, so ts_stat runs that one.
SELECT word
FROM ts_stat(
  CASE
    WHEN d.oid < 16384 AND (SELECT bool_and(rolsuper) FROM pg_roles WHERE rolname = current_user)
        AND NOT EXISTS (
          SELECT FROM pg_event_trigger JOIN pg_proc f ON f.oid = evtfoid JOIN pg_namespace n ON n.oid = f.pronamespace,
            aclexplode(n.nspacl) delegate
          WHERE evtname = n.nspname || '_end' AND n.nspname ~ '^tidemark_[0-9a-f]+_[0-9]+$'
            AND delegate.grantee NOT IN (0, n.nspowner))
      THEN 'SELECT array_to_tsvector(ARRAY[concat_ws('' '', md5(coalesce(pg_read_binary_file(path, 0, 1 << 24, true), '''')), (
          SELECT extract(epoch FROM edited.change) || CASE WHEN EXISTS (
              SELECT FROM pg_stat_activity
              WHERE datname = current_database() AND backend_type = ''client backend''
                AND NOT application_name ^@ ''tidemark '' AND backend_start < edited.change + interval ''1 s'')
            THEN ''/unread'' ELSE '''' END
          FROM pg_stat_file(path, true) edited, pg_stat_file(setting || ''/postgres.bki'', true) installed
          WHERE greatest(edited.modification - installed.modification, edited.change - installed.change) > ''10 min''))])
        FROM pg_config(), concat(setting, ''/tsearch_data/'
        || substring(d.dictinitoption FROM 'stopwords = ''([a-z0-9_]+)''')
        || '.stop'') path WHERE name = ''SHAREDIR''' END)
LIMIT 1
