-- On a head: the statement that closes this session's connection to one shard, chosen by the parameter.
SELECT format('SELECT %s.postgres_fdw_disconnect(%L::text)', extnamespace::regnamespace, 'tidemark_' || ?::int)
FROM pg_extension WHERE extname = 'postgres_fdw'
