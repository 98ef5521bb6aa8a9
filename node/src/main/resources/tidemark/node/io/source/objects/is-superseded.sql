-- For a row c of pg_class: whether an old snapshot shows a catalog row of that table which may have been replaced since.
-- It may then not show the transaction's own change either: an index scan returns only the first visible version of a
-- chain of heap-only updates. A replacement that was rolled back counts too.
(current_setting('transaction_isolation') <> 'read committed'
 AND (
   SELECT true
   FROM (
     SELECT xmax FROM pg_class WHERE oid = c.oid UNION ALL SELECT xmax FROM pg_attribute WHERE attrelid = c.oid
     UNION ALL SELECT xmax FROM pg_index WHERE indrelid = c.oid) seen(replacer)
   WHERE replacer <> '0' AND age(replacer) <= age(pg_snapshot_xmin(pg_current_snapshot())::xid) LIMIT 1) IS NOT NULL)
