-- Settings that slow a copy down or refuse its readers, each as message, detail and hint. The parameters are the locks
-- that writing to all tables at once would take, those that batches may have, the largest parent, and its readers' locks.
SELECT 'the replica''s lock table is small for so many tables',
  format('Writing to all tables takes %s locks, and apply has %s. A backlog will drain in smaller batches, and slower.', needed, allowed),
  format('Raise max_locks_per_transaction to %s, and restart the server.',
    current_setting('max_locks_per_transaction')::int * ceil(needed::float8 / allowed))
FROM (SELECT ?::int8, ?::int8) locks(needed, allowed) WHERE needed > allowed
UNION ALL
SELECT format('the replica''s lock table is small for the readers of %s', parent),
  format('Each query of it locks all its partitions, which takes %s locks. With more than %s at once, some can get SQLSTATE 53200.',
    each_reader, per_session * sessions / each_reader),
  format('Raise max_locks_per_transaction to %s, and restart the server.', each_reader)
FROM (SELECT ?::text, ?::int8) readers(parent, each_reader),
  (SELECT current_setting('max_locks_per_transaction')::int8, current_setting('max_connections')::int8) server(per_session, sessions)
WHERE each_reader > 4 * per_session -- A quarter of the sessions would fill it.
