-- For each table that has changed since a cut-off: the storage that has its rows of that LSN. See KeptStorage.
-- The row is made with the first change, and the collector finds "storage" before it sweeps that.
-- "hidden" has the tags that do not count at the LSN, since their ranges are forgotten when the storage has been retired.
CREATE TABLE tidemark_data.kept_storage (
  lsn int8, relation int4, storage regclass, hidden int8multirange NOT NULL DEFAULT '{}', PRIMARY KEY (lsn, relation));

CREATE FUNCTION tidemark_data.keep_storage(at int8, relations int4[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO tidemark_data.kept_storage (lsn, relation)
  SELECT at, id FROM unnest(relations) id
  WHERE NOT EXISTS (SELECT FROM tidemark_data.quarantine WHERE relation = id AND _tm_from <= at)
  ON CONFLICT DO NOTHING;
END $$;
