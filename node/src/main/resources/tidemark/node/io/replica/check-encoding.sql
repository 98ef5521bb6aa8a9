-- The parameter is the source's encoding. SQL_ASCII counts bytes as characters, so it goes only with itself.
SELECT 'the replica''s encoding does not suit the source''s',
  format('The replica has %s, and the source has %s.', own, source),
  format(
    'Give it a new database: CREATE DATABASE replica TEMPLATE template0 ENCODING %L;',
    CASE source WHEN 'SQL_ASCII' THEN source ELSE 'UTF8' END)
FROM (SELECT ?::text, current_setting('server_encoding')) encodings(source, own)
WHERE own <> source AND (own <> 'UTF8' OR source = 'SQL_ASCII')
