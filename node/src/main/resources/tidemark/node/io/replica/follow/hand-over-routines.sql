-- See CarriedObjects.leadFormerRoutines. The last former routine has the digest of the definition that was wanted here.
SELECT CASE WHEN name IS NULL THEN 0 ELSE object END, 'what the replica''s users have built on ' || coalesce(name, made_name, ''),
  format(
    'SELECT tidemark_data.lead_former_routines(%L::oid[]::regprocedure[], %L, to_regprocedure(%L), %L)', former_routines::oid[],
    coalesce(name, made_name), name || '(' || arguments || ')',
    CASE WHEN starts_with(coalesce(nullif(wanted ->> 'printed', ''), wanted ->> 'sql'), sql)
      THEN obj_description(former_routines[cardinality(former_routines)], 'pg_proc') END)
FROM tidemark_data.followed LEFT JOIN json_to_recordset(?::json) given(owner int4, name text, arguments text, sql text) ON object = owner
WHERE former_routines IS NOT NULL
