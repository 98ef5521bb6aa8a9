-- The format of the installation, if it has its event triggers. It calls nothing, since the schema may be another's.
-- The first release had three of them, and no function that gives its format.
SELECT coalesce(
  (SELECT substring(prosrc FROM '[0-9]+')::int FROM pg_proc
   WHERE proname = 'stored_format' AND pronamespace = to_regnamespace('{name}')), 5)
FROM pg_event_trigger JOIN pg_proc f ON f.oid = evtfoid
WHERE pronamespace = to_regnamespace('{name}') AND evtname ^@ '{name}_'
HAVING count(*) >= 3
