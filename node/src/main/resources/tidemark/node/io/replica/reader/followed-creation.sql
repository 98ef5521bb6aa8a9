-- How the source's views, routines, types and extensions are made.

-- Renames the columns that the source has renamed in a view, if the replica has views or grants of its own on them.
CREATE FUNCTION tidemark_data.rename_columns(f tidemark_data.followed) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  id oid := tidemark_data.present(f);
  names name[];
  view regclass;
BEGIN
  IF f.column_names IS NULL OR f.formers IS NULL AND NOT tidemark_data.is_built_on('VIEW', id) AND NOT EXISTS (
      SELECT FROM tidemark_data.grantees(f.own_grants || tidemark_data.grants_except(tidemark_data.grants_on('VIEW', id), f.granted))
      WHERE column_name <> '') THEN
    RETURN;
  END IF;
  BEGIN
    PERFORM tidemark_data.run_printed(tidemark_data.compared_view(f.wanted ->> 'sql', f.wanted), f.wanted);
    names := tidemark_data.column_names(to_regclass('tidemark_data.compared'));
    RAISE SQLSTATE 'TM000';
  EXCEPTION WHEN SQLSTATE 'TM000' THEN
    names := names[:cardinality(f.column_names)];
  END;
  IF names = f.column_names THEN
    RETURN;
  END IF;
  FOR view IN SELECT oid FROM pg_class WHERE oid = ANY (f.formers::oid[] || id) LOOP
    -- Through other names, since two may be exchanged. A former view may have one of them for a column that is gone.
    EXECUTE coalesce((
      SELECT string_agg(format('ALTER VIEW %s RENAME %I TO %I', view, old, new), ';' ORDER BY step)
      FROM pg_attribute, CAST(names[array_position(f.column_names, attname)] AS name) heir, concat('_tm_renamed_', attnum) aside,
        LATERAL (VALUES (1, attname, aside::name), (2, aside::name, heir)) steps(step, old, new)
      WHERE attrelid = view AND new IS NOT NULL AND coalesce(heir <> attname, attname = ANY (names))), '');
  END LOOP;
  UPDATE tidemark_data.followed
  SET (granted, own_grants) = (
    SELECT coalesce(jsonb_agg(renamed) FILTER (WHERE is_carried), '[]'), coalesce(jsonb_agg(renamed) FILTER (WHERE NOT is_carried), '[]')
    FROM (VALUES (f.granted, true), (f.own_grants, false)) lists(list, is_carried), tidemark_data.grantees(list),
      tidemark_data.grant_to(grantee, coalesce(names[array_position(f.column_names, column_name::name)], column_name)) renamed)
  WHERE (object, kind) = (f.object, f.kind);
END $$;

-- The start of "made". The owner follows.
CREATE FUNCTION tidemark_data.digest_of(f tidemark_data.followed) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  RETURN md5((f.wanted ->> 'sql') || tidemark_data.guard_mark(f));
END $$;

CREATE FUNCTION tidemark_data.set_owner(kind text, id oid, owner name) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM tidemark_data.make_stand_in(owner) WHERE owner ^@ 'tidemark_as_';
  EXECUTE format('ALTER %s OWNER TO %I', tidemark_data.target(kind, id), owner);
END $$;

-- Creates or replaces a view, routine or type. Returns its OID, or null for a type that tables have brought along.
CREATE FUNCTION tidemark_data.define(f tidemark_data.followed, owner name) RETURNS oid LANGUAGE plpgsql AS $$
DECLARE
  parts name[] := parse_ident(f.wanted ->> 'name');
  id oid := tidemark_data.present(f);
  holder oid;
  creating text := f.wanted ->> 'sql';
  replacing text := regexp_replace(creating, '^CREATE (OR REPLACE )?', 'CREATE OR REPLACE ');
BEGIN
  PERFORM tidemark_data.remove_stub(s) FROM tidemark_data.stubs s
  WHERE (object, kind) = (f.object, f.kind) OR (SELECT tidemark_data.holder_of(f.wanted)) IN (relation, routine);
  holder := tidemark_data.holder_of(f.wanted);
  IF f.kind = 'TYPE' AND holder IS DISTINCT FROM id
    AND (SELECT pg_has_role(typowner, current_user, 'USAGE') FROM pg_type WHERE oid = holder) THEN
    PERFORM tidemark_data.withdraw(f.object, f.kind);
    RETURN NULL;
  ELSIF f.wanted ->> 'obstacle' <> '' THEN
    RAISE '%', f.wanted ->> 'obstacle';
  ELSIF NOT current_setting('is_superuser')::bool THEN
    RAISE 'Tidemark''s role is no superuser, and so cannot give it another owner';
  ELSIF (SELECT NOT lanpltrusted FROM pg_language WHERE lanname = f.wanted ->> 'language') THEN
    RAISE 'its language is not trusted';
  ELSIF f.wanted ->> 'language' NOT IN ('', 'sql', 'plpgsql') THEN
    RAISE 'its language could catch an error that only the replica raises, and then give another answer';
  END IF;
  PERFORM tidemark_data.require_nothing_lacking(f.wanted), tidemark_data.hold_schemas(parts[1:1]),
    tidemark_data.require_harmless_literals(f.wanted);
  PERFORM tidemark.refuse_contested(c.schema, c.name, c.aside) FROM tidemark.contested_names c WHERE f.kind = 'VIEW' AND ARRAY[schema, name] = parts;
  PERFORM tidemark_data.rename_columns(f) WHERE f.kind = 'VIEW';
  IF id = holder AND f.kind = 'ROUTINE' AND NOT f.rebinds AND left(f.made, 32) = tidemark_data.digest_of(f) THEN
    PERFORM tidemark_data.set_owner(f.kind, id, owner) FROM pg_proc
    WHERE oid = id AND (prosecdef OR NOT pg_has_role(proowner, current_user, 'USAGE')
      OR NOT CASE WHEN f.adopted IS NULL THEN tidemark_data.does_tidemark_call(id) ELSE tidemark_data.may_run_as_tidemark(id) END);
    PERFORM tidemark_data.require_same_schemas(parts[1:1]);
    RETURN id;
  END IF;
  IF id IS NOT NULL AND holder IS NULL AND f.kind <> 'TYPE' AND f.made_name <> f.wanted ->> 'name'
    AND (CASE f.kind WHEN 'VIEW' THEN tidemark_data.try_lock(id) ELSE true END) THEN
    EXECUTE format('ALTER %s SET SCHEMA %I', tidemark_data.target(f.kind, id), parts[1]);
    EXECUTE format('ALTER %s RENAME TO %I', tidemark_data.target(f.kind, id), parts[2]);
    holder := tidemark_data.holder_of(f.wanted);
  END IF;
  IF id IS NOT NULL AND (CASE
      WHEN holder IS DISTINCT FROM id OR f.kind = 'TYPE' THEN true
      WHEN f.kind = 'VIEW' THEN NOT tidemark_data.try_lock(id)
      ELSE tidemark_data.may_run_as_tidemark(id) END) THEN
    PERFORM tidemark_data.withdraw(f.object, f.kind);
    holder := nullif(holder, id);
    id := NULL;
  END IF;
  IF id IS NULL AND holder IS NOT NULL THEN
    IF NOT tidemark_data.is_copy_of(f.wanted, holder) THEN
      RAISE 'the replica has another of that name; drop or rename that' USING ERRCODE = '42710';
    END IF;
    id := holder;
    UPDATE tidemark_data.followed SET adopted = tidemark_data.grants_on(kind, id) WHERE (object, kind) = (f.object, f.kind);
    IF f.kind = 'ROUTINE' AND (
        tidemark_data.may_run_as_tidemark(id) OR (SELECT provolatile = 'i' AND NOT prosecdef FROM pg_proc WHERE oid = id)) THEN
      RETURN id; -- By its owner, the operator vouches for it in indexes.
    END IF;
  END IF;
  IF id IS NOT NULL THEN
    BEGIN
      PERFORM tidemark_data.run_printed(replacing, f.wanted);
    EXCEPTION WHEN invalid_table_definition OR invalid_function_definition OR wrong_object_type THEN
      PERFORM tidemark_data.withdraw(f.object, f.kind);
      id := NULL;
    END;
  END IF;
  IF id IS NULL THEN
    PERFORM tidemark_data.run_printed(creating, f.wanted);
    id := tidemark_data.holder_of(f.wanted);
    PERFORM tidemark.make_private(id) WHERE f.kind = 'VIEW';
    PERFORM tidemark_data.set_grants(f.kind, id, '[]');
  END IF;
  IF id IS DISTINCT FROM coalesce(tidemark_data.holder_of(f.wanted), 0) THEN
    RAISE 'it was renamed while it was being printed or made';
  END IF;
  PERFORM tidemark_data.set_owner(f.kind, id, owner) WHERE f.kind <> 'TYPE';
  replacing := tidemark_data.guard_definition(f, id, replacing);
  PERFORM tidemark_data.read_as_owner(f.object, id, replacing, owner) WHERE f.kind = 'VIEW';
  PERFORM tidemark_data.require_same_calls(f.kind, id, f.wanted) WHERE f.kind <> 'TYPE';
  PERFORM tidemark_data.require_sources_objects(f.kind, id), tidemark_data.require_same_schemas(parts[1:1]);
  RETURN id;
END $$;

CREATE FUNCTION tidemark_data.follow_definition(f tidemark_data.followed, lsn int8) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  owner name := tidemark_data.owner_for(f.wanted ->> 'owner');
  digest text := tidemark_data.digest_of(f) || CASE f.kind WHEN 'TYPE' THEN '' ELSE owner END;
  id oid := tidemark_data.present(f);
  grants jsonb;
BEGIN
  IF f.rebinds OR (f.made = digest AND id = tidemark_data.holder_of(f.wanted)) IS NOT TRUE THEN
    id := tidemark_data.define(f, owner);
    SELECT granted, own_grants, formers INTO f.granted, f.own_grants, f.formers FROM tidemark_data.followed
    WHERE (object, kind) = (f.object, f.kind);
    UPDATE tidemark_data.followed
    SET fingerprint = tidemark_data.fingerprint(kind, id), column_names = CASE kind WHEN 'VIEW' THEN tidemark_data.column_names(id) END,
      former_routines = tidemark_data.lead_former_routines(former_routines, wanted ->> 'name', id, left(digest, 32))
    WHERE (object, kind) = (f.object, f.kind);
  ELSE
    PERFORM tidemark_data.require_nothing_lacking(f.wanted);
  END IF;
  grants := tidemark_data.grants_for(f.wanted);
  PERFORM tidemark_data.follow_grants(f, id, grants || f.own_grants) WHERE f.kind <> 'TYPE';
  f.due_at := tidemark_data.awaited_by(f.kind, id, lsn);
  UPDATE tidemark_data.followed
  SET made = digest, made_name = wanted ->> 'name', granted = grants, own_grants = '[]', problem = NULL,
    adopted = CASE WHEN (left(f.made, 32) = left(digest, 32)) IS NOT FALSE THEN adopted END,
    due_at = f.due_at, rebinds = f.due_at IS NOT NULL,
    relation = CASE kind WHEN 'VIEW' THEN id END, routine = CASE kind WHEN 'ROUTINE' THEN id END,
    type = CASE kind WHEN 'TYPE' THEN id END,
    formers = CASE WHEN formers IS NULL OR id = f.relation THEN formers ELSE tidemark_data.lead_formers(formers, made_name, id) END
  WHERE (object, kind) = (f.object, f.kind);
  PERFORM tidemark_data.grant_formers(id) WHERE f.formers IS NOT NULL;
END $$;

-- Only an extension that any owner of a database could create. It is never dropped.
CREATE FUNCTION tidemark_data.follow_extension(f tidemark_data.followed) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  parts name[] := parse_ident(f.wanted ->> 'name');
BEGIN
  IF NOT EXISTS (SELECT FROM pg_extension WHERE extname = parts[2]) AND current_setting('is_superuser')::bool THEN
    IF (SELECT bool_and(trusted) FROM pg_available_extension_versions WHERE name = parts[2]) THEN
      EXECUTE format('CREATE SCHEMA IF NOT EXISTS %1$I; CREATE EXTENSION %2$I SCHEMA %1$I', parts[1], parts[2]);
      UPDATE tidemark_data.followed SET due_at = 0 WHERE problem IS NOT NULL;
    END IF;
  END IF;
  UPDATE tidemark_data.followed SET due_at = NULL, problem = NULL WHERE (object, kind) = (f.object, f.kind);
END $$;
