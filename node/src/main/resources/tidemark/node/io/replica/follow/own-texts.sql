-- See CarriedObjects.viewsAndRoutines. A routine's guards are in the digest of what was last made (guard_mark()).
-- A view can have one for good, and that is a call of one of Tidemark's functions.
SELECT object,
  wanted ->> 'printed' = '' AND object NOT IN (SELECT serves FROM tidemark_data.owners_view) AND CASE kind
    WHEN 'ROUTINE' THEN left(made, 32) = md5(wanted ->> 'sql')
    ELSE NOT EXISTS (
      SELECT FROM tidemark_data.used_by(kind, relation) JOIN pg_proc p ON (p.tableoid, p.oid) = (refclassid, refobjid)
      WHERE pronamespace = 'tidemark'::regnamespace AND proname IN ('require_view', 'require_definition')) END
FROM tidemark_data.followed f WHERE kind IN ('VIEW', 'ROUTINE') AND tidemark_data.present(f) IS NOT NULL
