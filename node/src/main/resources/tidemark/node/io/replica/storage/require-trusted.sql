-- See TrustedNames. Every object of each name, and all that it is built from, must belong to a role with our rights.
-- So must its schema, whose owner could put another in its place. Whoever may create in the schema of a function or
-- operator could add a closer match just after this check, unless the "signature" is given and matched exactly.
DECLARE
  named record;
  catalog regclass;
  namesakes oid[];
  foreign_object record;
  creator text;
  taken record;
  -- With real tables, the extension leaves a schema's owner only the right to create in it (guard_owner.c).
  owners_only_create bool := EXISTS (SELECT FROM pg_am WHERE amname = 'tidemark');
BEGIN
  -- Schema public belongs to whoever owns the database. That role keeps its privileges there. "verify" only reads.
  IF NOT owners_only_create AND current_setting('is_superuser')::bool AND NOT current_setting('transaction_read_only')::bool
    AND NOT (SELECT pg_has_role(datdba, current_user, 'USAGE') FROM pg_database WHERE datname = current_database()) THEN
    FOR taken IN SELECT oid, xmin FROM pg_namespace WHERE nspname = 'public' AND nspowner = 'pg_database_owner'::regrole FOR UPDATE LOOP
      EXECUTE format('ALTER SCHEMA %1$s OWNER TO CURRENT_USER; GRANT ALL ON SCHEMA %1$s TO pg_database_owner', taken.oid::regnamespace);
      -- If hold_schemas() has seen just that version, this change is not another role's.
      PERFORM set_config('tidemark.schema_versions', regexp_replace(held, format('( %s)[.]%s(?![0-9])', taken.oid, taken.xmin), '\1'), true)
      FROM current_setting('tidemark.schema_versions', true) held WHERE held <> '';
    END LOOP;
  END IF;

  FOR named IN
    SELECT kind, format('%I.%I', schema, name) AS shown, to_regnamespace(quote_ident(schema)) AS schema, name::name,
      signature
    FROM (VALUES {names}) names(kind, schema, name, signature)
  LOOP
    catalog := CASE named.kind WHEN 'function' THEN 'pg_proc' WHEN 'operator' THEN 'pg_operator' ELSE 'pg_type' END;
    namesakes := CASE named.kind
      WHEN 'function' THEN ARRAY(SELECT oid FROM pg_proc WHERE (proname, pronamespace) = (named.name, named.schema))
      WHEN 'operator' THEN ARRAY(
        SELECT oid FROM pg_operator
        WHERE (oprname, oprnamespace) = (named.name, named.schema)
          AND (named.signature = '' OR oid = to_regoperator(nullif(named.signature, ''))))
      ELSE ARRAY(SELECT oid FROM pg_type WHERE (typname, typnamespace) = (named.name, named.schema)) END;
    -- Or else anyone could create it before the statement that follows.
    IF cardinality(namesakes) = 0 THEN
      RAISE '% % does not exist', named.kind, named.shown USING ERRCODE = '42704';
    END IF;

    WITH RECURSIVE used(class, id) AS (
      SELECT catalog::oid, unnest(namesakes)
      UNION
      SELECT part.* FROM used,
        LATERAL (
          SELECT refclassid, refobjid FROM pg_depend WHERE (classid, objid) = (class, id) AND deptype IN ('n', 'i')
          UNION ALL
          SELECT 'pg_class'::regclass, typrelid FROM pg_type
          WHERE class = 'pg_type'::regclass AND oid = id AND typrelid <> 0 OFFSET 0) part
    )
    SELECT pg_describe_object(class, id, 0) AS name, owner::regrole, is_opaque,
      class = 'pg_namespace'::regclass AS is_schema INTO foreign_object
    FROM used,
      LATERAL (
        SELECT CASE class
          WHEN 'pg_proc'::regclass THEN (SELECT proowner FROM pg_proc WHERE oid = id)
          WHEN 'pg_operator'::regclass THEN (SELECT oprowner FROM pg_operator WHERE oid = id)
          WHEN 'pg_type'::regclass THEN (SELECT typowner FROM pg_type WHERE oid = id)
          WHEN 'pg_class'::regclass THEN (SELECT relowner FROM pg_class WHERE oid = id)
          WHEN 'pg_namespace'::regclass THEN (SELECT nspowner FROM pg_namespace WHERE oid = id AND NOT owners_only_create)
          END OFFSET 0) owned(recorded),
      LATERAL (
        SELECT CASE recorded WHEN 'pg_database_owner'::regrole THEN datdba ELSE recorded END FROM pg_database
        WHERE datname = current_database()) acting(owner),
      -- PostgreSQL does not record what a body in a string calls. It reaches beyond pg_catalog only with a qualified
      -- name, or with a search path of its own.
      LATERAL (
        SELECT EXISTS (
          SELECT FROM pg_proc p JOIN pg_language l ON l.oid = prolang
          WHERE class = 'pg_proc'::regclass AND p.oid = id AND lanname NOT IN ('c', 'internal')
            AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (class, id, 'e'))
            AND (
              replace(
                -- Comments do not count, where they can be told from strings.
                CASE WHEN lanname IN ('sql', 'plpgsql') AND prosrc !~ '[\\]|[$][[:alnum:]_]*[$]|/[*]([^*]|[*][^/])*/[*]'
                  THEN regexp_replace(prosrc, $re$('[^']*'|"[^"]*")|--[^\n\r]*|/\*(?:[^*]|\*+[^*/])*\*+/$re$, '\1 ', 'g')
                  ELSE prosrc END,
                'pg_catalog.', '') ~* '[[:alpha:]_"][0-9]*[[:space:]]*[.]|search_path'
                OR EXISTS (
                  SELECT FROM unnest(proconfig) setting
                  WHERE setting ~ '^search_path=(?!(""|pg_catalog(, pg_temp)?)$)')))) body(is_opaque)
    WHERE NOT pg_has_role(owner, current_user, 'USAGE') OR is_opaque ORDER BY is_opaque LIMIT 1;
    IF FOUND AND foreign_object.is_opaque THEN
      RAISE '% may call another role''s code by name, which Tidemark does not run', foreign_object.name
        USING ERRCODE = '0A000', HINT = 'On the replica, give it a body of RETURN or BEGIN ATOMIC.';
    ELSIF FOUND THEN
      RAISE '% belongs to %, whose code Tidemark does not run', foreign_object.name, foreign_object.owner
        USING ERRCODE = '0A000',
          HINT = format(
            CASE WHEN foreign_object.is_schema
              THEN 'On the replica, make %I its owner, by ALTER SCHEMA ... OWNER TO.'
              ELSE 'On the replica, drop it, or review it and make %I its owner.' END, current_user);
    END IF;

    SELECT CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END INTO creator
    FROM pg_namespace, aclexplode(coalesce(nspacl, acldefault('n', nspowner)))
    WHERE oid = named.schema AND named.kind <> 'type' AND named.signature = '' AND privilege_type = 'CREATE'
      AND (grantee <> nspowner OR owners_only_create) AND (grantee = 0 OR NOT pg_has_role(
        CASE WHEN grantee = nspowner AND grantee = 'pg_database_owner'::regrole
          THEN (SELECT datdba FROM pg_database WHERE datname = current_database()) ELSE grantee END, current_user, 'USAGE'));
    IF FOUND THEN
      RAISE '% may create another % %, whose code Tidemark does not run', creator, named.kind, named.shown
        USING ERRCODE = '0A000', HINT = format('On the replica: REVOKE CREATE ON SCHEMA %s FROM %s', named.schema, creator);
    END IF;
  END LOOP;
END
