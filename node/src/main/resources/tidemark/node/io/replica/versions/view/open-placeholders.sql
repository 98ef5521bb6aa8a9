-- An emptied server gets its placeholders before anything can say who may read the tables. They show no rows, so they are
-- open to all, as are the schemas that are made for them: a reader then gets 40001, and not 42501.
-- A placeholder's grant is on its columns, which keeps it apart from an operator's on the whole.
CREATE TABLE tidemark_data.opened (view regclass, schema regnamespace);
CREATE INDEX ON tidemark_data.opened (view);

CREATE FUNCTION tidemark_data.make_open_schema(name name) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_namespace WHERE nspname = name) THEN
    EXECUTE format('CREATE SCHEMA %1$I; GRANT USAGE ON SCHEMA %1$I TO PUBLIC', name);
    INSERT INTO tidemark_data.opened (schema) SELECT oid FROM pg_namespace WHERE nspname = name;
  END IF;
END $$;

CREATE FUNCTION tidemark_data.everyones_columns(view oid) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  RETURN (SELECT jsonb_agg(tidemark_data.grant_to(0, attname)) FROM pg_attribute WHERE attrelid = view AND attnum > 0);
END $$;

CREATE FUNCTION tidemark_data.open_placeholder(placeholder regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM tidemark_data.change_grants('TABLE', placeholder, '[]', tidemark_data.everyones_columns(placeholder));
  INSERT INTO tidemark_data.opened (view) VALUES (placeholder);
END $$;

-- For one that becomes a table's view, this comes under the same lock.
CREATE FUNCTION tidemark_data.close_placeholder(placeholder regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  DELETE FROM tidemark_data.opened WHERE view = placeholder;
  PERFORM tidemark_data.change_grants('TABLE', placeholder, tidemark_data.everyones_columns(placeholder), '[]') WHERE FOUND;
END $$;

-- Each gets the source's grants instead, if those are expected.
CREATE FUNCTION tidemark_data.close_schemas() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  closed regnamespace;
BEGIN
  FOR closed IN DELETE FROM tidemark_data.opened WHERE schema IS NOT NULL RETURNING schema LOOP
    PERFORM tidemark_data.change_grants('SCHEMA', closed, jsonb_build_array(tidemark_data.grant_to(0, '')), '[]');
    PERFORM tidemark_data.grant_schema_early(closed::text) FROM pg_namespace WHERE oid = closed;
  END LOOP;
END $$;

CREATE FUNCTION tidemark_data.close_opened() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM tidemark_data.close_placeholder(view) FROM tidemark_data.opened WHERE view IS NOT NULL;
  PERFORM tidemark_data.close_schemas();
END $$;
