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

-- A replica's sessions start read-only, and no function can make its own transaction writable. But EXPLAIN ANALYZE may create
-- a table there. So such a session leaves each request in a table of its own, which commits with it.
CREATE FUNCTION tidemark_data.leave_index_request(relation int4, definition text, is_wanted bool) RETURNS void
  LANGUAGE plpgsql AS $$
DECLARE
  caller text := current_setting('role');
BEGIN
  -- Tidemark's role has to own the table, whoever has its rights.
  PERFORM set_config('role', pg_get_userbyid(nspowner), true) FROM pg_namespace WHERE nspname = 'tidemark_data';
  EXECUTE format(
    'EXPLAIN ANALYZE CREATE TABLE tidemark_data.%I AS SELECT %L::int4 AS relation, %L::text AS definition, %L::bool AS is_wanted',
    concat('index_request_', to_char(clock_timestamp() AT TIME ZONE 'UTC', 'YYYYMMDDHH24MISSUS'), '_', pg_backend_pid()),
    relation, definition, is_wanted);
  PERFORM set_config('role', caller, true);
END $$;

-- Oldest first.
CREATE FUNCTION tidemark_data.index_requests() RETURNS TABLE (holder name, relation int4, definition text, is_wanted bool)
  LANGUAGE plpgsql AS $$
BEGIN
  FOR holder IN
    SELECT relname FROM pg_class
    WHERE relname > 'index_request_' AND relname < 'index_request`' AND relnamespace = 'tidemark_data'::regnamespace ORDER BY 1
  LOOP
    BEGIN
      EXECUTE format('TABLE tidemark_data.%I', holder) INTO relation, definition, is_wanted;
      RETURN NEXT;
    EXCEPTION WHEN undefined_table THEN
      NULL; -- Another session has just taken it.
    END;
  END LOOP;
END $$;

CREATE FUNCTION tidemark_data.declare_index(relation int4, definition text, is_wanted bool) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO tidemark_data.declared_indexes SELECT $1, $2 WHERE is_wanted ON CONFLICT DO NOTHING;
  DELETE FROM tidemark_data.declared_indexes d WHERE (d.relation, d.definition) = ($1, $2) AND NOT is_wanted;
END $$;

-- It leaves a request that an open transaction has read, and all later ones, for the next time.
CREATE FUNCTION tidemark_data.take_index_requests() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  request record;
BEGIN
  FOR request IN SELECT * FROM tidemark_data.index_requests() LOOP
    BEGIN
      EXECUTE format('LOCK tidemark_data.%1$I NOWAIT; DROP TABLE tidemark_data.%1$I', request.holder);
      PERFORM tidemark_data.declare_index(request.relation, request.definition, request.is_wanted);
    EXCEPTION
      WHEN undefined_table THEN NULL;
      WHEN lock_not_available THEN RETURN;
    END;
  END LOOP;
END $$;

-- A transaction that has asked to be read-only stays so. A change must not overtake an earlier request.
CREATE FUNCTION tidemark_data.request_index(relation int4, definition text, is_wanted bool) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT current_setting('transaction_read_only')::bool AND NOT EXISTS (SELECT FROM tidemark_data.index_requests())
    OR (SELECT source = 'session' AND setting::bool FROM pg_settings WHERE name = 'transaction_read_only') THEN
    PERFORM tidemark_data.declare_index(relation, definition, is_wanted);
  ELSE
    PERFORM tidemark_data.leave_index_request(relation, definition, is_wanted);
  END IF;
EXCEPTION WHEN read_only_sql_transaction THEN
  RAISE 'indexes cannot be declared or dropped in this read-only transaction' USING ERRCODE = '25006',
    HINT = 'Call the function between BEGIN READ WRITE and COMMIT.';
END $$;

-- Tries the index on an empty table. In a read-only transaction that only parses it, so its method and plain columns are looked up.
CREATE FUNCTION tidemark_data.try_index(on_table regclass, definition text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  plain text[] := regexp_match(definition COLLATE "C", '^\s*(\w+)\s*[(](?:([^()''"]*)[)])?');
BEGIN
  EXECUTE format(
    'CREATE TABLE tidemark_data.trial (LIKE %s); CREATE INDEX ON tidemark_data.trial USING %s; DROP TABLE tidemark_data.trial',
    on_table, definition);
EXCEPTION WHEN read_only_sql_transaction THEN
  IF lower(plain[1] COLLATE "C") NOT IN (SELECT amname FROM pg_am WHERE amtype = 'i') THEN
    RAISE 'access method "%" does not exist', plain[1] USING ERRCODE = '42704';
  END IF;
  EXECUTE format('SELECT %s FROM (SELECT (NULL::%s).*) empty', (
    SELECT string_agg(substring(element FROM '\S+'), ', ') FROM string_to_table(plain[2], ',') element), on_table);
  RAISE NOTICE 'the index will be built in the background' USING HINT = 'If that fails, the log of Tidemark has the reason.';
END $$;

-- "definition" is what follows USING in CREATE INDEX.
CREATE FUNCTION tidemark.create_index(on_table regclass, definition text) RETURNS void LANGUAGE plpgsql STRICT AS $$
BEGIN
  PERFORM tidemark_data.request_index(tidemark_data.relation_of(on_table), definition, true);
  PERFORM tidemark_data.try_index(on_table, definition);
END $$;

CREATE FUNCTION tidemark.drop_index(on_table regclass, definition text) RETURNS void LANGUAGE plpgsql STRICT AS $$
DECLARE
  id int4 := tidemark_data.relation_of(on_table);
  is_declared bool := (
    SELECT is_wanted FROM tidemark_data.index_requests() r WHERE (r.relation, r.definition) = (id, drop_index.definition)
    ORDER BY holder DESC LIMIT 1);
BEGIN
  IF NOT coalesce(is_declared, EXISTS (
      SELECT FROM tidemark_data.declared_indexes d WHERE (d.relation, d.definition) = (id, drop_index.definition))) THEN
    RAISE 'no index "%" has been declared on %', definition, on_table
      USING ERRCODE = '42704', HINT = 'tidemark_data.declared_indexes has the definitions.';
  END IF;
  PERFORM tidemark_data.request_index(id, definition, false);
END $$;
