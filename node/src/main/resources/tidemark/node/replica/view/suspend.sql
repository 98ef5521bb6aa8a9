-- The statement that makes a view refuse every reader, and rest on no table.
SELECT format('CREATE OR REPLACE VIEW %s AS SELECT * FROM tidemark_data.refusal() AS (%s)', attrelid::regclass,
  string_agg(format('%I %s%s', attname, format_type(atttypid, atttypmod), ' COLLATE ' || nullif(attcollation, 0)::regcollation), ', ' ORDER BY attnum))
FROM pg_attribute WHERE attrelid = ?::regclass AND attnum > 0 GROUP BY attrelid
