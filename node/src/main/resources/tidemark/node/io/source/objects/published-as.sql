-- For a row c of pg_class: the OID of its entry in one of Tidemark's publications, if that passes on every change.
-- Otherwise 0.
coalesce((
  SELECT oid::int8 FROM pg_publication_rel WHERE prrelid = c.oid AND prqual IS NULL AND prattrs IS NULL
    AND (SELECT {is_sound_publication} FROM pg_publication WHERE oid = prpubid) LIMIT 1), 0)
