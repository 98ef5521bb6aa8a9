-- Whether every view that picks among a table's versions knows of tags. An upgrade may have had to leave one as it was.
SELECT NOT EXISTS (
  SELECT FROM pg_attribute a
    JOIN pg_depend reader ON (refclassid, refobjid, refobjsubid) = ('pg_class'::regclass, a.attrelid, a.attnum)
  WHERE a.attrelid = to_regclass(?) AND a.attname = '_tm_from' AND reader.classid = 'pg_rewrite'::regclass
    AND (SELECT ev_class FROM pg_rewrite WHERE oid = reader.objid) NOT IN (SELECT tidemark_data.groups_on(a.attrelid))
    AND NOT EXISTS (
      SELECT FROM pg_depend d
      WHERE (d.classid, d.objid, d.refclassid) = (reader.classid, reader.objid, 'pg_proc'::regclass)
        AND (d.refobjid IN ('tidemark_data.hidden_tags'::regproc, 'tidemark_data.has_tags_planning'::regproc)) IS TRUE))
