-- The reasons why this database cannot be a head, each as message, detail and hint. The parameter says whether its site has
-- another head.
SELECT message, detail, hint FROM (VALUES
  (pg_is_in_recovery(), 'the head is a standby', 'Tidemark has to write to it.', 'Name a writable database.'),
  (NOT current_setting('is_superuser')::bool, format('user %I is not a superuser', current_user),
   'A head needs one, to connect to the shards.', format('Run: ALTER ROLE %I SUPERUSER;', current_user)),
  (NOT EXISTS (SELECT FROM pg_available_extensions WHERE name = 'postgres_fdw'), 'the head lacks postgres_fdw', '',
   'Install PostgreSQL''s contrib package there.'),
  (? AND version() !~* 'linux', 'the head does not run on Linux',
   'With a spare head it holds a lease, which needs a clock that cannot be set back.',
   'Move it to Linux, or give the site one head.'),
  (current_setting('server_encoding') NOT IN ('UTF8', 'SQL_ASCII'), 'the head''s encoding is not UTF8', '',
   'Give it a new database: CREATE DATABASE head TEMPLATE template0 ENCODING UTF8;')
) checks(failed, message, detail, hint)
WHERE failed
