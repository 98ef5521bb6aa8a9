-- Why the source's WAL must not be read. Either can become true later, so capture keeps asking.
WITH server(number) AS (SELECT current_setting('server_version_num')::int)
SELECT 'the source''s release of PostgreSQL can lose the changes of a newly published table',
  format('The source runs %s.%s. Before %1$s.%s, a walsender can miss that a table was published beside an open '
    'transaction.', major, number % 10000, minor),
  format('Update the source to %s.%s or later.', major, minor)
FROM server JOIN (VALUES (15, 13), (16, 9), (17, 5)) fixed(major, minor) ON number / 10000 = major
WHERE number % 10000 < minor
UNION ALL
SELECT 'the source would take Tidemark for a synchronous standby',
  format('synchronous_standby_names is "%s", so commits that no standby has could be acknowledged.', names),
  'List the standbys by name in synchronous_standby_names, without "*" or "tidemark capture".'
FROM current_setting('synchronous_standby_names') names
WHERE EXISTS (
  SELECT FROM regexp_matches(lower(names COLLATE "C"), '((?:"[^"]*")+)|[*]', 'g') name
  WHERE name[1] IS NULL OR name[1] IN ('"*"', '"tidemark capture"'))
