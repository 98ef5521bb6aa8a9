-- The names that may be those of installations. Ordinary roles can make schemas and publications of any name, so these
-- count only if their owner could have installed Tidemark.
SELECT name
FROM (
  SELECT regexp_replace(nspname, '_notes$', '')::name, nspowner FROM pg_namespace
  UNION SELECT pubname, pubowner FROM pg_publication) named(name, owner)
WHERE pg_has_role(owner, current_user, 'MEMBER') OR owner IN (SELECT evtowner FROM pg_event_trigger)
UNION SELECT slot_name FROM pg_replication_slots WHERE database = current_database()
