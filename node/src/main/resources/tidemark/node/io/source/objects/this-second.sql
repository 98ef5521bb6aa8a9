-- A text that changes once a second. It runs under the user's search path.
pg_catalog.to_char(pg_catalog.clock_timestamp(), 'YYYYMMDDSSSS'::pg_catalog.text)
