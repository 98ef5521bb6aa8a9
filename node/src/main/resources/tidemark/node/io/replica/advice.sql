-- Settings that slow a copy down, each as message, detail and hint. The parameters are the locks that writing to all
-- tables at once would take, and those that batches may have.
SELECT 'the replica''s lock table is small for so many tables',
  format('Writing to all tables takes %s locks, and apply has %s. A backlog will drain in smaller batches, and slower.', needed, allowed),
  format('Raise max_locks_per_transaction to %s, and restart the server.',
    current_setting('max_locks_per_transaction')::int * ceil(needed::float8 / allowed))
FROM (SELECT ?::int8, ?::int8) locks(needed, allowed) WHERE needed > allowed
