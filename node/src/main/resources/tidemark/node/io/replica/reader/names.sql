-- How Tidemark gets and keeps the names of its views, in schemas where the replica's users create things too.

-- The administrators' relations that have lost their name, and are now "aside". Code that names one would read what an
-- ordinary role of the source has written. So that name answers nothing until the relation is renamed or dropped.
CREATE TABLE tidemark.displaced (schema name NOT NULL, name name NOT NULL, aside name NOT NULL);

CREATE VIEW tidemark.contested_names AS
SELECT d.* FROM tidemark.displaced d JOIN pg_namespace n ON nspname = schema JOIN pg_class ON (relnamespace, relname) = (n.oid, aside);

CREATE FUNCTION tidemark.refuse_contested(schema name, name name, aside name) RETURNS void LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  RAISE 'the name %.% belonged to an administrator''s relation on the replica', quote_ident(schema), quote_ident(name)
    USING ERRCODE = '55000',
      HINT = format('That is now %I.%I. Change what uses it by its old name, and then rename or drop it.', schema, aside);
END $$;
GRANT EXECUTE ON FUNCTION tidemark.refuse_contested TO PUBLIC;

-- A superuser of the source is trusted with any name.
CREATE FUNCTION tidemark_data.settle_contested_names() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  DELETE FROM tidemark.displaced d
  WHERE (schema, aside) NOT IN (SELECT schema, aside FROM tidemark.contested_names) OR EXISTS (
    SELECT FROM tidemark_data.followed JOIN tidemark.source_roles r ON r.name = wanted ->> 'owner'
    WHERE kind = 'TABLE' AND wanted ->> 'name' = format('%I.%I', d.schema, d.name) AND superuser);
END $$;

-- A user's relation of that name would answer for the table, so it is renamed. If our role may not do that, the error
-- is not one that closes the table: the server stays below this change until the name is free.
-- The same goes for an index or a type, which would keep our view out until its owner put a table there. "types" is
-- false if the type may be one of the source's. An array type gives way by itself.
CREATE FUNCTION tidemark_data.displace(name text, types bool DEFAULT false) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  parts name[] := parse_ident(name); -- to_regclass() would fail in a schema that our role may not use.
  holder record;
  aside name;
BEGIN
  SELECT own.* INTO holder
  FROM pg_namespace n,
    LATERAL (
      SELECT oid, 'TABLE' AS kind FROM pg_class
      WHERE relnamespace = n.oid AND relname = parts[2] AND relkind <> 'c' AND NOT tidemark.is_replicated_view(oid)
      UNION ALL
      SELECT oid, 'TYPE' FROM pg_type y
      WHERE types AND typnamespace = n.oid AND typname = parts[2]
        AND NOT EXISTS (SELECT FROM pg_class WHERE oid = y.typrelid AND relkind <> 'c')
        AND NOT EXISTS (SELECT FROM pg_type WHERE oid = y.typelem AND typarray = y.oid)) own
  WHERE nspname = parts[1] AND own.oid >= 16384 AND nspname !~ '^tidemark(_data|_portions|_retired_.*)?$';
  IF NOT FOUND THEN
    RETURN;
  END IF;
  aside := format('displaced_%s_%s', holder.oid, parts[2]);
  BEGIN
    BEGIN
      EXECUTE format('ALTER %s %s RENAME TO %I', holder.kind, name, aside);
    EXCEPTION WHEN duplicate_table OR duplicate_object OR unique_violation THEN
      -- Its owner can foresee that name, and take it too.
      aside := format('displaced_%s_%s_%s', holder.oid, left(gen_random_uuid()::text, 8), parts[2]);
      EXECUTE format('ALTER %s %s RENAME TO %I', holder.kind, name, aside);
    END;
  EXCEPTION WHEN syntax_error_or_access_rule_violation THEN
    RAISE 'the name % is taken on the replica; rename or drop what has it', name
      USING ERRCODE = '57000', DETAIL = SQLERRM;
  END;
  INSERT INTO tidemark.displaced SELECT parts[1], parts[2], aside FROM pg_class c
  WHERE oid = holder.oid AND holder.kind = 'TABLE' AND relkind IN ('r', 'p', 'f', 'v', 'm') AND pg_has_role(relowner, current_user, 'USAGE')
    AND NOT EXISTS (SELECT FROM tidemark_data.followed WHERE relation = c.oid UNION ALL SELECT FROM tidemark_data.stubs WHERE relation = c.oid);
  RAISE WARNING 'Tidemark is renaming % to %, since a table of the source has that name', name, aside;
  PERFORM tidemark_data.displace(name, types); -- A type can share its name with an index or a sequence.
END $$;

CREATE FUNCTION tidemark_data.claim_name(name text, types bool) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM tidemark_data.displace(name, types);
  IF to_regclass(name) IS NOT NULL THEN
    RAISE 'the name % is taken on the replica; rename or drop what has it', name USING ERRCODE = '42P07';
  END IF;
END $$;

-- Follows CREATE OR REPLACE VIEW, which keeps the owner and the grants of a view that a user has put there meanwhile.
CREATE FUNCTION tidemark_data.require_own_view(name text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF tidemark.has_trusted_owner(to_regclass(name)) IS NOT TRUE THEN
    RAISE 'the name % is taken on the replica; rename or drop what has it', name USING ERRCODE = '42P07';
  END IF;
END $$;

-- The name that each schema had when it got its first view, or when the source gave that name up.
CREATE TABLE tidemark_data.view_schema (schema regnamespace NOT NULL, name name NOT NULL);
CREATE INDEX view_schema_by_schema ON tidemark_data.view_schema (schema);

-- Views are found by name, and the owner of two schemas can swap them: a view that it may read would get another
-- table's rows. No lock keeps a schema from being renamed. So this is called before views are changed, and gives the
-- versions of those of the schemas that another role owns, for require_same_schemas() afterwards.
CREATE FUNCTION tidemark_data.schema_versions(names name[]) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  seen record;
  versions text := '';
BEGIN
  FOR seen IN
    SELECT given, n.oid, n.xmin, pg_has_role(nspowner, current_user, 'USAGE') OR nspowner = 'pg_database_owner'::regrole
        AND pg_has_role((SELECT datdba FROM pg_database WHERE datname = current_database()), current_user, 'USAGE') AS is_ours
    FROM unnest(names) given JOIN pg_namespace n ON nspname = given WHERE nspname = ANY (names) ORDER BY 1
  LOOP
    IF seen.is_ours THEN
      DELETE FROM tidemark_data.view_schema WHERE schema = seen.oid AND name <> seen.given;
    ELSIF EXISTS (SELECT FROM tidemark_data.view_schema WHERE schema = seen.oid AND name <> seen.given) THEN
      RAISE 'the schema % had the name % on the replica; give it that name again', quote_ident(seen.given),
          (SELECT quote_ident(min(name::text)) FROM tidemark_data.view_schema WHERE schema = seen.oid)
        USING ERRCODE = '42P06';
    END IF;
    INSERT INTO tidemark_data.view_schema SELECT seen.oid, seen.given
    WHERE NOT EXISTS (SELECT FROM tidemark_data.view_schema WHERE schema = seen.oid);
    versions := concat(versions, ' ', seen.oid, CASE WHEN NOT seen.is_ours THEN '.' || seen.xmin END);
  END LOOP;
  RETURN versions;
END $$;

CREATE FUNCTION tidemark_data.hold_schemas(names name[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  missing name;
BEGIN
  FOR missing IN SELECT unnest(names) EXCEPT SELECT nspname FROM pg_namespace WHERE nspname = ANY (names) LOOP
    EXECUTE format('CREATE SCHEMA IF NOT EXISTS %I', missing);
  END LOOP;
  PERFORM set_config('tidemark.schema_versions', tidemark_data.schema_versions(names), true);
END $$;

-- A schema that the source has renamed is a new one here, and gets this USAGE of the old one's. One that a user has made, granted
-- or put anything in is left as it is. A type may have had it made earlier.
CREATE FUNCTION tidemark_data.pass_on_usage(usage aclitem[], new_name name) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  heir oid := (SELECT oid FROM pg_namespace WHERE nspname = new_name);
  statement text;
BEGIN
  IF heir IS NULL THEN
    EXECUTE format('CREATE SCHEMA %I', new_name);
    PERFORM tidemark.make_schema_private(quote_ident(new_name)::regnamespace);
  ELSIF (SELECT nspacl IS NOT NULL OR pg_get_userbyid(nspowner) <> current_user FROM pg_namespace WHERE oid = heir)
    OR EXISTS (SELECT FROM pg_class WHERE relnamespace = heir AND relkind <> 'c' AND NOT tidemark.is_replicated_view(oid))
    OR EXISTS (
      SELECT FROM pg_proc p WHERE pronamespace = heir AND proname <> 'tidemark_text_equal'
        AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid) = (p.tableoid, p.oid) AND deptype IN ('e', 'i')))
  THEN
    RETURN;
  END IF;
  FOR statement IN
    SELECT format(
      'GRANT USAGE ON SCHEMA %I TO %s%s', new_name, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END,
      CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END)
    FROM aclexplode(usage) WHERE privilege_type = 'USAGE'
  LOOP
    EXECUTE statement;
  END LOOP;
END $$;

CREATE FUNCTION tidemark_data.require_same_schemas(names name[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF tidemark_data.schema_versions(names) <> current_setting('tidemark.schema_versions') THEN
    RAISE 'one of the schemas % was altered on the replica while its views were being changed', names
      USING ERRCODE = '42P06';
  END IF;
END $$;

-- The same for a placeholder, whose grant could reach another table's view. It shows no rows, so it may be made in a
-- schema that had another name earlier.
CREATE FUNCTION tidemark_data.in_same_schema(schema name, statements text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  before record;
BEGIN
  EXECUTE format('CREATE SCHEMA IF NOT EXISTS %I', schema);
  SELECT oid, xmin, pg_has_role(nspowner, current_user, 'USAGE') AS is_ours INTO before FROM pg_namespace WHERE nspname = schema;
  EXECUTE statements;
  IF NOT EXISTS (SELECT FROM pg_namespace WHERE oid = before.oid AND (before.is_ours OR xmin = before.xmin)) THEN
    RAISE 'the schema % was altered on the replica while its views were being changed', quote_ident(schema)
      USING ERRCODE = '42P06';
  END IF;
END $$;

-- Runs statements that call a view by this name, and fails unless that has been its name throughout.
CREATE FUNCTION tidemark_data.on_view(view oid, name text, statements text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  before record;
BEGIN
  SELECT n.oid, n.xmin, format('%I.%I', nspname, relname) = name AS has_name INTO before
  FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = view;
  IF NOT FOUND THEN
    RETURN;
  ELSIF before.has_name THEN
    EXECUTE statements;
  END IF;
  IF NOT EXISTS (SELECT FROM pg_namespace WHERE oid = before.oid AND xmin = before.xmin AND before.has_name) THEN
    RAISE 'the schema of % was altered on the replica while its privileges were being revoked', name USING ERRCODE = '40001';
  END IF;
END $$;
