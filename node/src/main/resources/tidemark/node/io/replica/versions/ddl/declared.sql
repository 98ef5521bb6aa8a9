-- See DeclaredIndexes. Has the missing ones built, and returns those that are no longer declared.
WITH wanted AS MATERIALIZED (
  SELECT DISTINCT relation, format('declared_%s_%s_%s', left(md5(definition), 16), part, relation::oid) AS name,
    part = 'undo', definition
  FROM json_to_recordset(?::json) given(relation int4, definition text, undo bool), unnest(ARRAY['current', 'undo']) part
  WHERE undo OR part = 'current'
), missing AS (
  INSERT INTO tidemark_data.pending_indexes SELECT * FROM wanted WHERE to_regclass('tidemark_data.' || name) IS NULL
  ON CONFLICT DO NOTHING
), withdrawn AS (
  DELETE FROM tidemark_data.pending_indexes WHERE name ~ '^declared_[0-9a-f]{16}_' AND name NOT IN (SELECT name FROM wanted))
SELECT oid::regclass::text FROM pg_class
WHERE relnamespace = 'tidemark_data'::regnamespace AND relkind = 'i' AND relname ~ '^declared_[0-9a-f]{16}_'
  AND relname::text NOT IN (SELECT name FROM wanted)
