-- The types and collations of the columns of all replicated relations, or of some.
SELECT unnest(ARRAY[a.atttypid, a.attcollation]) FROM ({selected}) t JOIN pg_attribute a ON a.attrelid = t.oid AND a.attnum > 0 AND NOT a.attisdropped
WHERE t.relkind <> 'f' AND t.relpersistence = 'p' AND t.oid = ANY ({among})
