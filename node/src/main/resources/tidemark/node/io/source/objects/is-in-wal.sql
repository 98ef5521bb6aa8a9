-- For a row of pg_attribute: whether the WAL carries that column's values to logical replication.
(attnum > 0 AND NOT attisdropped
 AND (attgenerated = '' OR attgenerated = 's' AND current_setting('server_version_num')::int >= 180000))
