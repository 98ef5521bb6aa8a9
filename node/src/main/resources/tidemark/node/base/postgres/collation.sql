-- Describes the collation "id", with the version that the system has now. Two databases that give the same text sort
-- and fold alike. PostgreSQL's own collations give no version of Unicode, which changes with the release.
SELECT CASE id
  WHEN 100 THEN concat(
    locale,
    ' COLLATION_VERSION ' || quote_literal(
      (SELECT pg_database_collation_actual_version(oid) FROM pg_database WHERE datname = current_database() LIMIT 1)),
    CASE WHEN locale ~ 'BUILTIN_LOCALE ''(?!C'')' THEN release END)
  ELSE concat(
    'collation ', id::regcollation, ' of version ' || pg_collation_actual_version(id), ' in ',
    current_setting('server_encoding'),
    (SELECT release FROM pg_collation WHERE oid = id AND collprovider = 'b' AND collname <> 'ucs_basic' LIMIT 1)) END
FROM (
  SELECT ' of PostgreSQL ' || current_setting('server_version_num')::int / 10000, ({locale}) LIMIT 1) here(release, locale)
