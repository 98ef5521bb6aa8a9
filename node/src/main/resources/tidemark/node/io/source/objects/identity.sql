-- For a row c of pg_class: what decides whether PostgreSQL lets a published table be updated. "identified": its replica
-- identity makes the WAL say which row a change is to. "publishable": it can be made so. PostgreSQL refuses updates
-- under an identity that has a virtual column.
SELECT has_primary_key,
  CASE c.relreplident
    WHEN 'f' THEN true WHEN 'd' THEN has_primary_key WHEN 'i' THEN has_identity_index ELSE false END AS identified,
  c.relreplident <> 'f' AND (has_primary_key OR has_identity_index) OR NOT has_virtual_column AS publishable,
  has_virtual_column
FROM (
    SELECT coalesce(bool_or(indisprimary), false), coalesce(bool_or(indisreplident), false) FROM pg_index k
    WHERE indrelid = c.oid AND (indisprimary OR indisreplident) AND indimmediate AND indisvalid AND indislive
      AND NOT {is_unreliable_key}
      AND NOT EXISTS (
        SELECT FROM pg_attribute
        WHERE attrelid = c.oid AND attnum = ANY (indkey[:indnkeyatts - 1])
          AND NOT {is_in_wal})) keys(has_primary_key, has_identity_index),
  (SELECT EXISTS (
     SELECT FROM pg_attribute
     WHERE attrelid = c.oid AND attgenerated = 'v' AND NOT attisdropped)) columns(has_virtual_column)
