-- The tables whose rows are replicated, each with the index that identifies them, if one can.
-- "identified": its replica identity makes the log say which row a change is to.
-- "publishable": it can be so. PostgreSQL refuses updates under an identity that has a virtual column.
SELECT c.oid, c.nspname, c.relname, c.relreplident, k.indexrelid AS key_index, k.indkey, k.indclass, k.indnkeyatts,
       c.relreplident = 'f' OR (c.relreplident <> 'n' AND k.indexrelid IS NOT NULL) AS identified,
       (c.relreplident <> 'f' AND k.indexrelid IS NOT NULL)
         OR NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated = 'v' AND NOT attisdropped) AS publishable
FROM ({selected}) c
LEFT JOIN pg_index k ON k.indrelid = c.oid AND k.indimmediate AND k.indisvalid AND k.indislive
  AND CASE c.relreplident WHEN 'i' THEN k.indisreplident ELSE k.indisprimary END
  AND NOT EXISTS (SELECT FROM pg_attribute
                  WHERE attrelid = k.indrelid AND attnum = ANY (k.indkey[:k.indnkeyatts - 1]) AND NOT {carried})
WHERE c.relkind = 'r' AND c.relpersistence = 'p' AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND {carried})
