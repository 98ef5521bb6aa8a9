-- For each of some qualified names, a digest of the view that has it and of all the relations that this reads.
-- It leaves out the LSN from which a view answers, unless that is never: each head has the one at which it made the view.
-- It also leaves out the random part of a filter's name.
-- Nor do two heads keep the same record of the members that a parent has gained and lost.
WITH RECURSIVE used(name, oid) AS (
  SELECT nspname || '.' || relname, c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
  WHERE nspname || '.' || relname = ANY (?::text[])
  UNION
  SELECT name, refobjid FROM used JOIN pg_rewrite r ON ev_class = used.oid
  JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = r.oid AND refclassid = 'pg_class'::regclass
  WHERE refobjid NOT IN (SELECT relation FROM tidemark_data.spent WHERE relation IS NOT NULL)
)
SELECT name, md5(string_agg(definition, '' ORDER BY definition COLLATE "C"))
FROM used,
  concat(
    used.oid::regclass,
    regexp_replace(
      regexp_replace(
        pg_get_viewdef(used.oid),
        $$\s+UNION ALL\s+SELECT _tm_departed[._].* _tm_departed(_[0-9]+)?(?=\) versions)|'[0-9]+'::bigint AS _tm_attached$$
          || $$| AND \( SELECT tidemark\.readable\('([^']|'')*'::text, tidemark_data\.members_planning\(.* AS _tm_members\)$$, '', 'g'),
      $$ AND (\( SELECT )?tidemark\.readable(_planning)?\('([^']|'')*'::text, [('](?!9223372036854775807)[0-9]+[)']::bigint\)( AS readable\))?$$, '', 'g'),
    (SELECT concat(srvname, ftoptions) FROM pg_foreign_table JOIN pg_foreign_server s ON s.oid = ftserver
     WHERE ftrelid = used.oid),
    ARRAY(
      SELECT concat(attname, ' ', format_type(atttypid, atttypmod), attcollation::regcollation, attfdwoptions)
      FROM pg_attribute WHERE attrelid = used.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum)) printed,
  regexp_replace(printed, '(tidemark_data[.]filter(ed)?_)[0-9a-f]{32}', '\1', 'g') definition
GROUP BY name
