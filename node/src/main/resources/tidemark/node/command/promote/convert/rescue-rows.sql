-- The script that copies a real table to a private one. Row security without a policy keeps out pg_read_all_data.
SELECT concat(
  format('CREATE TABLE %s USING heap AS SELECT %s FROM ONLY %s; SELECT tidemark.make_private(%1$L)', name,
    (SELECT string_agg(quote_ident(attname), ', ' ORDER BY attnum) FROM pg_attribute
     WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped AND attgenerated <> 'v'), relation),
  CASE WHEN relrowsecurity THEN format('; ALTER TABLE %s ENABLE ROW LEVEL SECURITY', name) END)
FROM CAST(? AS text) name, tidemark_data.real_table JOIN pg_class c ON c.oid = relation WHERE id = ?
