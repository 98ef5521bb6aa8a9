-- See CarriedObjects.handOver.
SELECT stage, object, subject || name, sql
FROM json_to_recordset(?::json) given(owner int4, name text, arguments text) JOIN tidemark_data.followed ON object = owner,
  LATERAL (
    SELECT 'GRANT', 'the replica''s own grant on ',
      format(
        CASE kind WHEN 'VIEW' THEN 'GRANT SELECT%3$s ON TABLE %1$s TO %4$I' ELSE 'GRANT EXECUTE ON ROUTINE %s(%s) TO %4$I' END,
        name, arguments, ' (' || quote_ident(nullif("column", '')) || ')', role)
    FROM jsonb_to_recordset(own_grants) own(role text, "column" text)
    UNION ALL
    SELECT 'COMMENT', 'the replica''s own views on ',
      format('SELECT tidemark_data.lead_formers(%L, %2$L, %2$L::regclass)', formers, name)
    WHERE formers IS NOT NULL) step(stage, subject, sql)
