-- Why this server's physical WAL cannot be decoded, or null.
SELECT CASE
  WHEN current_setting('server_version_num')::int / 10000 NOT BETWEEN 15 AND 19
    THEN 'the source runs PostgreSQL ' || current_setting('server_version') || ', and only 15 to 19 are supported'
  -- On other systems, the C library's idea of white space changes how ranges and composites are quoted.
  -- The hash of a text depends on the byte order.
  WHEN version() !~ 'linux.*64-bit' OR max_data_alignment <> 8 OR hashtext('tidemark' COLLATE "C") <> -976098616
    THEN 'the source does not run on 64-bit little-endian Linux'
  WHEN database_block_size <> 8192 OR wal_block_size <> 8192
    THEN 'the source was built with a block size other than 8 kB'
  WHEN getdatabaseencoding() <> 'UTF8'
    THEN 'the source database is encoded in ' || getdatabaseencoding() || ', and only UTF8 is supported'
  WHEN pg_is_in_recovery()
    THEN 'the source is a standby'
  END
FROM pg_control_init()
