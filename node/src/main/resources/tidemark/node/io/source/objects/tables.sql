-- The tables whose rows are replicated.
SELECT c.oid, c.nspname, c.relname, identified, publishable
FROM ({selected}) c, LATERAL ({identity}) identity WHERE c.relkind = 'r' AND c.relpersistence = 'p'
