-- For each of these views, the statement that makes it refuse every reader, and depend on no table. It may have no
-- columns.
SELECT format(
  'CREATE OR REPLACE VIEW %s AS SELECT %s FROM tidemark_data.refusal() AS (%s_tm_refuse bool)', view,
  string_agg(quote_ident(attname), ', ' ORDER BY attnum),
  string_agg(
    quote_ident(attname) || ' ' || format_type(atttypid, atttypmod)
      || coalesce(' COLLATE ' || nullif(attcollation, 0)::regcollation, '') || ', ',
    ''
    ORDER BY attnum))
FROM (
  SELECT c.oid::regclass
  FROM unnest(?::text[]) name JOIN pg_class c ON c.oid = to_regclass(name) AND relkind = 'v') given(view)
LEFT JOIN pg_attribute ON attrelid = view AND attnum > 0
GROUP BY view
