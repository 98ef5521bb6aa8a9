-- Workers now count the rows that they have changed themselves.
SELECT tidemark_data.discard('FUNCTION', 'tidemark_data.raise_missing_rows');

-- The check against restores has become cheaper. Most tables have got the new one with their views.
SELECT tidemark_data.refuse_restores(VARIADIC ARRAY(
  SELECT conrelid::regclass FROM pg_depend JOIN pg_constraint c ON (classid, objid) = (c.tableoid, c.oid)
  WHERE refclassid = 'pg_proc'::regclass AND refobjid = to_regproc('tidemark_data.checks_function_bodies')
    AND conname = '_tm_restore' AND tidemark.has_trusted_owner(conrelid)));
SELECT tidemark_data.discard('FUNCTION', 'tidemark_data.checks_function_bodies');
