-- For a row c of pg_class: whether the latest catalog agrees with it on the table's name and on whether it is logged.
-- An old snapshot could otherwise bring back a table that has left the replica, under a name that is now another's.
(current_setting('transaction_isolation') = 'read committed' OR c.relpersistence = 't'
 OR c.oid::regclass::text = format('%s.%I', c.relnamespace::regnamespace, c.relname)
    AND (c.relkind <> 'r' OR pg_relation_is_publishable(c.oid) = (c.relpersistence = 'p')))
