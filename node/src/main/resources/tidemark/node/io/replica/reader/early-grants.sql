-- PostgreSQL checks privileges before a view's guard runs, and no client retries 42501. So a view that cannot answer yet
-- gets the source's grants when it is made. They count as carried, and following puts them right before it answers.

-- The WantedObjects of the tables and schemas that the server will have at an LSN, and has not been told of; see
-- EarlyGrants. "granted" is what a table's view has got for that.
CREATE TABLE tidemark_data.expected (
  object int4, kind text, wanted jsonb NOT NULL, lsn int8 NOT NULL, granted jsonb NOT NULL DEFAULT '[]', PRIMARY KEY (kind, object));

CREATE FUNCTION tidemark_data.grant_schema_early(name text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  id oid := (SELECT oid FROM pg_namespace WHERE oid = to_regnamespace(name) AND pg_get_userbyid(nspowner) = current_user);
  grants jsonb;
BEGIN
  IF has_schema_privilege('public', id, 'USAGE') IS NOT FALSE THEN
    RETURN;
  END IF;
  -- Of the sessions that make views side by side, only one gets to grant.
  INSERT INTO tidemark_data.followed (object, kind, made, made_name, granted, due_at)
  SELECT object, kind, id, name, tidemark_data.grants_for(wanted), lsn FROM tidemark_data.expected
  WHERE kind = 'SCHEMA' AND wanted ->> 'name' = name
    -- The tables of a schema that is about to give up the name may still answer.
    AND NOT EXISTS (SELECT FROM tidemark_data.followed WHERE kind = 'SCHEMA' AND wanted ->> 'name' = name)
  ORDER BY lsn DESC LIMIT 1
  ON CONFLICT DO NOTHING RETURNING granted INTO grants;
  PERFORM tidemark_data.change_grants('SCHEMA', id, '[]', grants) WHERE FOUND;
  -- One that has been empty so far has only now been made here.
  PERFORM tidemark_data.follow_schema(f) FROM tidemark_data.followed f
  WHERE kind = 'SCHEMA' AND wanted ->> 'name' = name AND made IS NULL AND due_at IS NULL;
END $$;

CREATE FUNCTION tidemark_data.grant_early(e tidemark_data.expected) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  id oid := (SELECT tidemark_data.present(f) FROM tidemark_data.followed f WHERE (object, kind) = (e.object, 'TABLE'));
  grants jsonb;
BEGIN
  IF e.kind = 'SCHEMA' THEN
    PERFORM tidemark_data.grant_schema_early(e.wanted ->> 'name')
    FROM tidemark_data.view_schema WHERE schema = to_regnamespace(e.wanted ->> 'name');
  ELSIF id IS NOT NULL THEN
    grants := tidemark_data.grants_except(
      tidemark_data.grants_for(e.wanted), tidemark_data.grants_except(tidemark_data.grants_on('TABLE', id), e.granted));
    PERFORM tidemark_data.change_grants('TABLE', id, e.granted, grants);
    IF grants <> e.granted THEN
      UPDATE tidemark_data.followed SET granted = tidemark_data.grants_except(granted, e.granted || grants) || grants
      WHERE (object, kind) = (e.object, e.kind);
      UPDATE tidemark_data.expected SET granted = grants WHERE (object, kind) = (e.object, e.kind);
    END IF;
    PERFORM tidemark_data.grant_schema_early(relnamespace::regnamespace::text) FROM pg_class WHERE oid = id;
  END IF;
EXCEPTION WHEN internal_error OR syntax_error_or_access_rule_violation THEN
  NULL; -- A user has changed the same catalog row, or dropped the role. That must not close the table.
END $$;

-- For a table's view that has just been made, or has just been given the privileges of the one before it.
CREATE FUNCTION tidemark_data.grant_view_early(source_oid int4, view regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM tidemark_data.grant_early(e) FROM tidemark_data.expected e WHERE (object, kind) = (source_oid, 'TABLE');
  -- A sync expects what a later reading has, in which another table may have the name.
  PERFORM tidemark_data.grant_early((source_oid, kind, wanted, 0, '[]')) FROM tidemark_data.expected
  WHERE NOT FOUND AND NOT EXISTS (SELECT FROM tidemark_data.followed WHERE (object, kind) = (source_oid, 'TABLE') AND wanted IS NOT NULL)
    AND NOT EXISTS (TABLE tidemark.consistent) AND kind = 'TABLE' AND wanted ->> 'name' = (SELECT view::text);
  -- The server has been told of a table that it could not hold, or that was not replicated.
  PERFORM tidemark_data.grant_early((object, kind, wanted, 0, '[]')) FROM tidemark_data.followed
  WHERE (object, kind) = (source_oid, 'TABLE') AND is_absent;
END $$;

-- A type may have made its schema, long before any view is made there.
CREATE FUNCTION tidemark_data.grant_type_early(name text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM tidemark_data.grant_schema_early(quote_ident((parse_ident(name, false))[1])) WHERE EXISTS (TABLE tidemark_data.expected);
EXCEPTION WHEN internal_error OR syntax_error_or_access_rule_violation THEN
  NULL; -- As in grant_early().
END $$;

CREATE FUNCTION tidemark_data.expect(objects jsonb, at int8) RETURNS void LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
  e tidemark_data.expected;
BEGIN
  FOR e IN
    INSERT INTO tidemark_data.expected
    SELECT DISTINCT ON (1, 2) (each ->> 'object')::int4, each ->> 'kind', each, at FROM jsonb_array_elements(objects) each
    WHERE (SELECT wanted IS NULL FROM tidemark_data.followed WHERE (object, kind) = ((each ->> 'object')::int4, each ->> 'kind')) IS NOT FALSE
    ON CONFLICT (kind, object) DO UPDATE SET wanted = excluded.wanted, lsn = excluded.lsn RETURNING *
  LOOP
    PERFORM tidemark_data.grant_early(e);
  END LOOP;
  PERFORM tidemark_data.close_schemas();
END $$;
