-- The indexes that an operator wants beside the source's, on a single server; see DeclaredIndexes. Only a role with
-- Tidemark's rights can change them, since their expressions run with those.
CREATE TABLE tidemark_data.declared_indexes (relation int4, definition text, PRIMARY KEY (relation, definition));

CREATE FUNCTION tidemark_data.relation_of(view regclass) RETURNS int4 LANGUAGE plpgsql AS $$
DECLARE
  id int4 := (SELECT object FROM tidemark_data.followed WHERE relation = view AND kind = 'TABLE');
BEGIN
  IF id IS NULL THEN
    RAISE '% is not a replicated table', view USING ERRCODE = '42809', HINT = 'Name the table as the source does.';
  END IF;
  RETURN id;
END $$;

-- A replica's sessions start read-only, and no function can make its own transaction writable.
CREATE FUNCTION tidemark_data.require_read_write(routine text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('transaction_read_only')::bool THEN
    RAISE 'tidemark.%() needs a read-write transaction', routine USING ERRCODE = '25006',
      DETAIL = 'Sessions on a replica start read-only.', HINT = 'Call it between BEGIN READ WRITE and COMMIT.';
  END IF;
END $$;

-- "definition" is what follows USING in CREATE INDEX. It is tried on an empty table first.
CREATE FUNCTION tidemark.create_index(on_table regclass, definition text) RETURNS void LANGUAGE plpgsql STRICT AS $$
BEGIN
  PERFORM tidemark_data.require_read_write('create_index');
  INSERT INTO tidemark_data.declared_indexes VALUES (tidemark_data.relation_of(on_table), definition) ON CONFLICT DO NOTHING;
  EXECUTE format(
    'CREATE TABLE tidemark_data.trial (LIKE %s); CREATE INDEX ON tidemark_data.trial USING %s; DROP TABLE tidemark_data.trial',
    on_table, definition);
END $$;

CREATE FUNCTION tidemark.drop_index(on_table regclass, definition text) RETURNS void LANGUAGE plpgsql STRICT AS $$
BEGIN
  PERFORM tidemark_data.require_read_write('drop_index');
  DELETE FROM tidemark_data.declared_indexes d
  WHERE (d.relation, d.definition) = (tidemark_data.relation_of(on_table), drop_index.definition);
  IF NOT FOUND THEN
    RAISE 'no index "%" has been declared on %', definition, on_table
      USING ERRCODE = '42704', HINT = 'tidemark_data.declared_indexes has the definitions.';
  END IF;
END $$;
