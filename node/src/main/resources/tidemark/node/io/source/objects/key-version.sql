-- For a row c of pg_class: its Storage.keyVersion. It leaves out the index's OID, which REINDEX CONCURRENTLY changes.
(SELECT coalesce(bit_xor(hashtext(indkey::text)), 0) FROM pg_index
 WHERE indrelid = c.oid AND c.relkind = 'r' AND indisvalid AND indimmediate
   AND CASE c.relreplident WHEN 'i' THEN indisreplident ELSE indisprimary END)
