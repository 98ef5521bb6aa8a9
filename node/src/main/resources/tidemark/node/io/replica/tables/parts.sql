-- Gives the source's objects their "parts": owners, keys, constraints, defaults, policies, privileges, options and
-- comments, as PostgreSQL's own. See journal/the-sources-own-objects.md.

-- A DeclaredPart.
CREATE TYPE tidemark_data.part AS (
  id text, kind text, name text, definition text, sql text, "unique" bool, "constraint" text, parent text, roles text[],
  mentions text[], literal_types text[], exact bool);

-- "made_parts" are the ids of those that the object "parts_of" has. One that differs from the source's has a tilde appended.
-- "roles_here" is what the "role_names" in them stood for on this server then.
-- For "doubted", see doubt_checks().
ALTER TABLE tidemark_data.followed ADD parts_of oid, ADD made_parts text[], ADD role_names text[], ADD roles_here text, ADD doubted text;

CREATE FUNCTION tidemark_data.make_due(relations oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE tidemark_data.followed SET due_at = 0 WHERE relation = ANY (relations::regclass[]) AND due_at IS DISTINCT FROM 0;
END $$;

-- The namesake, unless it is missing or has members here that it lacks on the source.
CREATE FUNCTION tidemark_data.owner_here(source_role name) RETURNS name LANGUAGE plpgsql AS $$
BEGIN
  RETURN CASE
    WHEN source_role !~ '^(pg_database_owner$|tidemark_views$|tidemark_as_)' AND to_regrole(quote_ident(source_role)) IS NOT NULL
      AND NOT EXISTS (SELECT FROM tidemark.extra_memberships WHERE role = source_role) THEN source_role
    ELSE tidemark_data.owner_for(source_role) END;
END $$;

-- The roles to which a policy for these of the source's applies: their namesakes, and the stand-ins of their members.
CREATE FUNCTION tidemark_data.members_here(named text[]) RETURNS text[] LANGUAGE plpgsql AS $$
BEGIN
  RETURN CASE WHEN 'public' = ANY (named) THEN ARRAY['public'] ELSE ARRAY(
    SELECT role FROM unnest(named) role WHERE role <> 'pg_database_owner' AND to_regrole(quote_ident(role)) IS NOT NULL
    UNION ALL
    SELECT tidemark_data.heirs_of('pg_database_owner') WHERE 'pg_database_owner' = ANY (named)
    UNION ALL
    SELECT stand_in FROM tidemark.source_roles WHERE has_stand_in AND member_of && named::name[]) END;
END $$;

CREATE FUNCTION tidemark_data.roles_here(named text[]) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  RETURN (
    SELECT string_agg(
      concat_ws(' ', role, to_regrole(quote_ident(role))::oid, tidemark_data.owner_here(role) = role, tidemark_data.members_here(ARRAY[role])), ',')
    FROM unnest(named) role WHERE role <> 'public');
END $$;

-- Called by reconsider(), when roles may have changed.
CREATE FUNCTION tidemark_data.reconsider_parts() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  WITH list AS MATERIALIZED (
    SELECT role_names, tidemark_data.roles_here(role_names) AS here FROM (SELECT DISTINCT role_names FROM tidemark_data.followed) lists)
  UPDATE tidemark_data.followed f SET due_at = 0 FROM list WHERE f.role_names = list.role_names AND roles_here IS DISTINCT FROM here;
END $$;

-- Runs a statement on a relation. Vacuums and index builds give way to it, and readers get their usual time.
CREATE FUNCTION tidemark_data.run_on(target oid, statement text, wanted jsonb DEFAULT NULL) RETURNS void LANGUAGE plpgsql
  SET tidemark.trusts_constraints = on AS $$
BEGIN
  PERFORM tidemark_data.finish_detaching(partition) FROM tidemark_data.detaching
  WHERE statement ^@ 'ALTER TABLE ' AND (target = partition OR target IN (SELECT relid FROM pg_partition_ancestors(parent)));
  BEGIN
    PERFORM tidemark_data.run_at_once(statement, wanted);
  EXCEPTION WHEN lock_not_available THEN
    PERFORM pg_stat_clear_snapshot();
    PERFORM pg_cancel_backend(pid) FROM pg_locks l JOIN pg_stat_activity a USING (pid)
    WHERE mode = 'ShareUpdateExclusiveLock' AND granted AND datname = current_database()
      AND (query ~ '^(autovacuum: |VACUUM |ANALYZE |(CREATE|DROP) INDEX CONCURRENTLY )') AND query !~ 'to prevent wraparound'
      AND (relation = target OR target IN (SELECT relid FROM pg_partition_ancestors(relation))
        OR statement ~ ' FOREIGN KEY ' AND strpos(statement, coalesce(pg_partition_root(relation), relation::regclass)::text || '(') > 0);
    PERFORM tidemark_data.run_printed(statement, wanted);
  END;
END $$;

CREATE FUNCTION tidemark_data.run_at_once(statement text, wanted jsonb) RETURNS void LANGUAGE plpgsql SET lock_timeout = '5ms' AS $$
BEGIN
  PERFORM tidemark_data.run_printed(statement, wanted);
END $$;

-- Before a part's text is parsed: its constants must run no other role's code, and its names must lead to the source's objects.
CREATE FUNCTION tidemark_data.require_safe_text(p tidemark_data.part) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  stranger text;
BEGIN
  IF tidemark_data.is_unfit_index(p) THEN
    RAISE 'a function of it may read a table or put SQL together, or try a value against a domain, so its entries could differ from the source''s';
  ELSIF cardinality(p.mentions) = 0 THEN
    RETURN;
  END IF;
  PERFORM tidemark_data.require_harmless_literals(jsonb_build_object('literal_types', p.literal_types));
  SELECT mention INTO stranger FROM unnest(p.mentions) mention, parse_ident(mention, false) parts
  WHERE mention ~ '[\w"]$' AND (
    EXISTS (SELECT FROM tidemark_data.followed WHERE kind = 'ROUTINE' AND wanted ->> 'name' = mention AND made IS NULL)
    OR EXISTS (
      SELECT FROM pg_proc r
      WHERE (proname, pronamespace) = (parts[2]::name, to_regnamespace(quote_ident(parts[1])))
        AND NOT EXISTS (SELECT FROM tidemark_data.followed WHERE routine = r.oid) AND NOT pg_has_role(proowner, current_user, 'USAGE')));
  IF FOUND THEN
    RAISE 'it would use %, which is not carried, or may not be what that name means on the source', stranger;
  END IF;
END $$;

CREATE FUNCTION tidemark_data.make_part(f tidemark_data.followed, p tidemark_data.part) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  PERFORM tidemark_data.require_safe_text(p);
  PERFORM tidemark_data.run_on(f.parts_of, p.sql, f.wanted);
  RETURN true;
END $$;

CREATE FUNCTION tidemark_data.owner_of(kind text, id oid) RETURNS name LANGUAGE plpgsql AS $$
BEGIN
  RETURN pg_get_userbyid(CASE kind
    WHEN 'SCHEMA' THEN (SELECT nspowner FROM pg_namespace WHERE oid = id)
    WHEN 'ROUTINE' THEN (SELECT proowner FROM pg_proc WHERE oid = id)
    ELSE (SELECT relowner FROM pg_class WHERE oid = id) END);
END $$;

-- Views and routines have their owners already. A sequence of a column goes with its table.
CREATE FUNCTION tidemark_data.follow_owner(f tidemark_data.followed) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  owner name := tidemark_data.owner_here(f.wanted ->> 'owner');
BEGIN
  IF f.kind = 'SCHEMA' AND owner ^@ 'tidemark_as_' THEN
    owner := CASE f.wanted ->> 'owner' WHEN 'pg_database_owner' THEN 'pg_database_owner' ELSE current_user END;
  END IF;
  IF owner = tidemark_data.owner_of(f.kind, f.parts_of) OR f.kind = 'SEQUENCE' AND tidemark_data.table_of('pg_class', f.parts_of) <> f.parts_of THEN
    RETURN;
  END IF;
  PERFORM tidemark_data.make_stand_in(owner) WHERE owner ^@ 'tidemark_as_';
  PERFORM tidemark_data.run_on(f.parts_of, format('ALTER %s %s OWNER TO %I', f.kind,
    CASE f.kind WHEN 'SCHEMA' THEN f.parts_of::regnamespace::text ELSE f.parts_of::regclass::text END, owner));
  PERFORM tidemark_data.run_on(f.parts_of, format('ALTER STATISTICS %s.%I OWNER TO %I', stxnamespace::regnamespace, stxname, owner))
  FROM pg_statistic_ext s JOIN tidemark_data.source_part ON part = s.oid WHERE relation = f.parts_of;
  -- The former owner's privileges have passed to the new one.
  PERFORM tidemark_data.change_grants(f.kind, f.parts_of, '[]', f.granted || f.own_grants) WHERE f.made_parts IS NOT NULL OR f.kind = 'SCHEMA';
END $$;

-- Leaves a relation its owner's privileges, and the plain grants to read that follow_grants() keeps.
CREATE FUNCTION tidemark_data.reset_privileges(kind text, target regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE (
    SELECT concat(
      string_agg(DISTINCT format(
        'REVOKE %s%s ON %s FROM %s CASCADE; ', CASE WHEN is_reading THEN 'GRANT OPTION FOR ' END, privilege_type, target,
        CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END), '') FILTER (WHERE grantee <> relowner AND (is_grantable OR NOT is_reading)),
      format('GRANT ALL ON %s TO %s', target, relowner::regrole))
    FROM pg_class c LEFT JOIN LATERAL (
        SELECT *, privilege_type = 'SELECT' AND kind <> 'SEQUENCE' AND NOT EXISTS (SELECT FROM pg_roles WHERE oid = grantee AND rolsuper) AS is_reading
        FROM (SELECT relacl UNION ALL SELECT attacl FROM pg_attribute WHERE attrelid = target) lists(acl), aclexplode(acl)) held ON true
    WHERE c.oid = target GROUP BY relowner);
END $$;

-- Takes back all statements of a kind that only set something. Most need no lock for that.
CREATE FUNCTION tidemark_data.reset_parts(f tidemark_data.followed, part_kind text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  id oid := f.parts_of;
  indexes oid[] := ARRAY(SELECT part FROM tidemark_data.source_part WHERE relation = id);
BEGIN
  CASE part_kind
    WHEN 'PRIVILEGE' THEN
      PERFORM tidemark_data.reset_privileges(f.kind, id) WHERE f.kind IN ('TABLE', 'VIEW', 'SEQUENCE');
    WHEN 'OPTIONS' THEN
      UPDATE pg_class SET reloptions = NULL WHERE oid IN (id, (SELECT reltoastrelid FROM pg_class WHERE oid = id));
    WHEN 'COLUMN_OPTIONS' THEN
      UPDATE pg_attribute a
      SET (attstattarget, attoptions, attcompression, attstorage) = (
        CASE WHEN current_setting('server_version_num')::int < 170000 THEN -1 END, NULL, '', (SELECT typstorage FROM pg_type WHERE oid = atttypid))
      WHERE attrelid = id AND attnum > 0 AND NOT attisdropped;
    WHEN 'INDEX_OPTIONS' THEN
      UPDATE pg_index SET indisclustered = false WHERE indrelid = id AND indisclustered;
      UPDATE pg_class SET reloptions = NULL WHERE oid = ANY (indexes) AND relkind = 'i' AND relam = 403; -- A B-tree's may change at any time.
    WHEN 'NOT_NULL_NAME' THEN
      UPDATE pg_constraint c SET conname = usual
      FROM pg_attribute, concat((SELECT relname FROM pg_class WHERE oid = id), '_', attname, '_not_null') usual
      WHERE conrelid = id AND contype = 'n' AND coninhcount = 0 AND (attrelid, attnum) = (id, conkey[1])
        AND NOT EXISTS (SELECT FROM pg_constraint WHERE (conrelid, conname) = (id, usual::name));
    WHEN 'REPLICA_IDENTITY' THEN
      PERFORM tidemark_data.set_replica_identity(id, 'DEFAULT');
    WHEN 'STATISTICS' THEN
      PERFORM tidemark_data.shed(tableoid, oid) FROM pg_statistic_ext WHERE oid = ANY (indexes);
    WHEN 'COMMENT' THEN
      DELETE FROM pg_description
      WHERE (objoid, classoid) IN (
        SELECT id, CASE f.kind WHEN 'SCHEMA' THEN 'pg_namespace' WHEN 'ROUTINE' THEN 'pg_proc' ELSE 'pg_class' END::regclass
        UNION ALL SELECT unnest(indexes), 'pg_class'
        UNION ALL SELECT oid, tableoid FROM pg_constraint WHERE conrelid = id
        UNION ALL SELECT oid, tableoid FROM pg_policy WHERE polrelid = id);
    ELSE
      NULL;
  END CASE;
END $$;

CREATE FUNCTION tidemark_data.declare_statistics(f tidemark_data.followed, p tidemark_data.part) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
  parts name[] := parse_ident(nullif(p.name, ''));
BEGIN
  IF parts IS NULL THEN
    RETURN tidemark_data.make_part(f, p);
  END IF;
  PERFORM tidemark_data.hold_schemas(parts[1:1]);
  PERFORM tidemark_data.shed(tableoid, oid) FROM pg_statistic_ext
  WHERE (stxname, stxnamespace) = (parts[2], to_regnamespace(quote_ident(parts[1])))
    AND (stxrelid = f.parts_of OR oid IN (SELECT part FROM tidemark_data.source_part));
  p.sql := format('%s; ALTER STATISTICS %s OWNER TO %I', p.sql, p.name, tidemark_data.owner_of(f.kind, f.parts_of));
  PERFORM tidemark_data.make_part(f, p);
  INSERT INTO tidemark_data.source_part SELECT oid, stxrelid FROM pg_statistic_ext
  WHERE (stxname, stxnamespace) = (parts[2], to_regnamespace(quote_ident(parts[1])));
  INSERT INTO tidemark_data.upkeep VALUES (f.object, true);
  RETURN true;
END $$;

-- Makes a part unless it is there. Returns false for one that has to wait, or is held back. "was_there" says that an equal
-- one has been made earlier.
CREATE FUNCTION tidemark_data.declare_part(f tidemark_data.followed, p tidemark_data.part, was_there bool) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  CASE p.kind
    WHEN 'PARTITIONED', 'SEQUENCE' THEN
      RETURN false;
    WHEN 'CREATION' THEN
      RETURN f.kind = 'SEQUENCE' OR f.wanted ->> 'printed' = '' AND tidemark_data.guard_mark(f) = ''
        AND NOT (f.kind = 'VIEW' AND tidemark_data.reads_no_relation(f.parts_of));
    WHEN 'OWNER' THEN
      RETURN tidemark_data.owner_of(f.kind, f.parts_of) = f.wanted ->> 'owner';
    WHEN 'INDEX' THEN
      RETURN tidemark_data.declare_index(f, p);
    WHEN 'CHECK', 'FOREIGN_KEY' THEN
      RETURN tidemark_data.declare_constraint(f, p);
    WHEN 'DEFAULT' THEN
      RETURN CASE WHEN (SELECT atthasdef FROM pg_attribute WHERE (attrelid, attname) = (f.parts_of, p.name::name)) THEN true
        ELSE tidemark_data.make_part(f, p) END;
    WHEN 'IDENTITY', 'OWNED_BY' THEN
      RETURN tidemark_data.declare_sequence_use(f, p);
    WHEN 'ROW_SECURITY' THEN
      RETURN true; -- See follow_row_security().
    WHEN 'POLICY' THEN
      RETURN tidemark_data.declare_policy(f, p);
    WHEN 'REPLICA_IDENTITY' THEN
      RETURN tidemark_data.set_replica_identity(f.parts_of, substr(p.sql, length(format('ALTER TABLE %s REPLICA IDENTITY ', f.wanted ->> 'name')) + 1));
    WHEN 'PRIVILEGE' THEN
      -- It may include SELECT, which must not reach the members that the role has only here.
      RETURN CASE WHEN was_there THEN true WHEN p.roles[1] = 'public' OR tidemark_data.owner_here(p.roles[1]) = p.roles[1]
        THEN tidemark_data.make_part(f, p) ELSE false END;
    WHEN 'INHERITED' THEN
      RETURN tidemark_data.make_part(f, p); -- A change to the columns undoes it.
    WHEN 'STATISTICS' THEN
      RETURN CASE
        WHEN was_there AND EXISTS (
          SELECT FROM pg_statistic_ext WHERE stxrelid = f.parts_of AND format('%s.%I', stxnamespace::regnamespace, stxname) = p.name) THEN true
        ELSE tidemark_data.declare_statistics(f, p) END;
    ELSE
      RETURN CASE WHEN was_there THEN true ELSE tidemark_data.make_part(f, p) END;
  END CASE;
END $$;

-- Takes away what the source no longer has. Returns the ids of the parts that are left as they were.
CREATE FUNCTION tidemark_data.shed_unwanted(f tidemark_data.followed, wanted tidemark_data.part[], has_new_roles bool) RETURNS text[]
  LANGUAGE plpgsql AS $$
DECLARE
  before text[] := ARRAY(SELECT rtrim(unnest(f.made_parts), '~'));
  changed_kinds text[] := ARRAY(
    SELECT DISTINCT split_part(had, ' ', 1) FROM unnest(before) had
    WHERE had NOT IN (SELECT id FROM unnest(wanted)) OR has_new_roles AND had ^@ 'PRIVILEGE ');
BEGIN
  PERFORM tidemark_data.reset_parts(f, unnest(changed_kinds));
  IF f.kind IN ('TABLE', 'VIEW') THEN
    PERFORM tidemark_data.shed(catalog, id)
    FROM (
        SELECT tableoid, oid, CASE contype WHEN 'c' THEN 'CHECK' ELSE 'FOREIGN_KEY' END, conname::text, pg_get_constraintdef(oid)
        FROM pg_constraint WHERE conrelid = f.parts_of AND (contype = 'c' AND conislocal OR contype = 'f' AND conparentid = 0)
        UNION ALL
        SELECT d.tableoid, d.oid, 'DEFAULT', attname, pg_get_expr(adbin, adrelid)
        FROM pg_attrdef d JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE adrelid = f.parts_of AND attgenerated = ''
        UNION ALL
        SELECT tableoid, oid, 'POLICY', polname, NULL FROM pg_policy WHERE polrelid = f.parts_of
        UNION ALL
        SELECT classid, objid, CASE deptype WHEN 'a' THEN 'OWNED_BY' ELSE 'IDENTITY' END, NULL, NULL FROM pg_depend
        WHERE (refclassid, refobjid, classid) = ('pg_class'::regclass, f.parts_of, 'pg_class'::regclass) AND refobjsubid > 0
          AND deptype IN ('a', 'i') AND EXISTS (SELECT FROM pg_sequence WHERE seqrelid = objid)) here(catalog, id, kind, name, printed)
    WHERE NOT EXISTS (
      SELECT FROM unnest(wanted) p
      WHERE p.kind = here.kind AND coalesce(p.name = here.name, p.definition = here.id::regclass::text)
        AND (p.definition = printed OR p.id = ANY (before) AND NOT (has_new_roles AND p.kind = 'POLICY')));
    PERFORM tidemark_data.match_indexes(f, wanted);
  END IF;
  RETURN ARRAY(
    SELECT had FROM unnest(before) had
    WHERE split_part(had, ' ', 1) <> ALL (changed_kinds) AND had = ANY (
      SELECT rtrim(unnest(made_parts), '~') FROM tidemark_data.followed WHERE (object, kind) = (f.object, f.kind)));
END $$;

-- Returns the ids of the parts that the object then has, and why the first of the others has failed.
CREATE FUNCTION tidemark_data.make_parts(f tidemark_data.followed, has_new_roles bool, OUT made text[], OUT failure text) LANGUAGE plpgsql AS $$
DECLARE
  wanted tidemark_data.part[] := ARRAY(SELECT each FROM jsonb_populate_recordset(NULL::tidemark_data.part, f.wanted -> 'parts') each);
  kept text[];
  p tidemark_data.part;
BEGIN
  made := '{}';
  IF f.doubted = '' THEN
    UPDATE tidemark_data.followed SET doubted = md5(f.wanted::text) WHERE (object, kind) = (f.object, f.kind) RETURNING doubted INTO f.doubted;
  END IF;
  PERFORM tidemark_data.follow_owner(f) WHERE f.kind IN ('TABLE', 'SCHEMA', 'SEQUENCE');
  kept := tidemark_data.shed_unwanted(f, wanted, has_new_roles);
  PERFORM tidemark_data.follow_row_security(f, wanted) WHERE f.kind = 'TABLE';
  FOREACH p IN ARRAY wanted LOOP
    BEGIN
      IF tidemark_data.declare_part(f, p, p.id = ANY (kept)) THEN
        made := made || (p.id || CASE WHEN p.exact AND (p.kind <> 'POLICY' OR tidemark_data.members_here(p.roles) = p.roles) THEN '' ELSE '~' END);
      END IF;
    EXCEPTION
      WHEN lock_not_available OR deadlock_detected OR disk_full THEN
        RAISE;
      WHEN OTHERS THEN
        IF SQLERRM ^@ 'tuple concurrently' THEN
          RAISE lock_not_available USING MESSAGE = SQLERRM;
        -- What a comment or an option is for may be held back, or not yet built.
        ELSIF NOT (p.kind IN ('COMMENT', 'INDEX_OPTIONS') AND SQLSTATE IN ('42P01', '42704')) THEN
          failure := coalesce(failure, left(concat_ws(' ', 'its', lower(translate(p.kind, '_', ' ')), nullif(p.name, ''), 'is left out:', SQLERRM), 500));
        END IF;
    END;
  END LOOP;
END $$;

-- Called by follow() for an object that it has just followed. Returns false if it has to be tried again, and nothing is gained.
-- It raises nothing but a wait for a lock, since that would take back the object's revocations.
CREATE FUNCTION tidemark_data.declare_parts(source_oid int4, word text, is_last_try bool) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
  f tidemark_data.followed := (SELECT each FROM tidemark_data.followed each WHERE (object, kind) = (source_oid, word));
  id oid := tidemark_data.present(f);
  names text[];
  here text;
  now_has text[];
  failure text;
  refusal text := nullif(f.wanted ->> 'obstacle', '');
BEGIN
  IF id IS NULL AND word = 'SCHEMA' AND refusal IS NULL THEN
    PERFORM tidemark_data.hold_schemas(parse_ident(f.wanted ->> 'name')::name[]);
    UPDATE tidemark_data.followed SET due_at = 0 WHERE (object, kind) = (source_oid, word);
    RETURN true;
  ELSIF id IS NULL THEN
    RETURN true;
  ELSIF id IS DISTINCT FROM f.parts_of THEN
    f.made_parts := NULL;
    f.parts_of := id;
  END IF;
  IF refusal IS NULL THEN
    names := ARRAY(
      SELECT f.wanted ->> 'owner' UNION SELECT jsonb_array_elements_text(jsonb_path_query_array(f.wanted, '$.parts[*].roles[*]')) ORDER BY 1);
    BEGIN
      SELECT * INTO now_has, failure FROM tidemark_data.make_parts(f, f.roles_here IS DISTINCT FROM tidemark_data.roles_here(f.role_names));
      here := tidemark_data.roles_here(names);
    EXCEPTION
      WHEN lock_not_available OR deadlock_detected OR disk_full THEN
        RAISE;
      WHEN OTHERS THEN
        IF SQLERRM ^@ 'tuple concurrently' THEN
          RAISE lock_not_available USING MESSAGE = SQLERRM;
        END IF;
        refusal := left(SQLERRM, 500);
        failure := refusal;
    END;
  END IF;
  PERFORM tidemark_data.set_admission(f, refusal, now_has) WHERE word = 'TABLE';
  is_last_try := is_last_try OR word <> 'TABLE';
  UPDATE tidemark_data.followed
  SET parts_of = id, made_parts = CASE WHEN refusal IS NULL THEN now_has ELSE f.made_parts END,
    role_names = coalesce(names, role_names), roles_here = CASE WHEN refusal IS NULL THEN here ELSE roles_here END,
    problem = coalesce(problem, CASE WHEN is_last_try THEN failure END),
    due_at = CASE WHEN failure IS NOT NULL AND NOT is_last_try THEN 0 ELSE f.due_at END
  WHERE (object, kind) = (source_oid, word);
  RETURN failure IS NULL OR is_last_try OR refusal IS NULL AND NOT coalesce(f.made_parts, '{}') @> now_has;
END $$;

-- The ItemDigests of the parts that are here as on the source. One may have been shed since its object was last followed.
CREATE FUNCTION tidemark_data.present_parts() RETURNS SETOF text LANGUAGE plpgsql SET jit = off AS $$
BEGIN
  RETURN QUERY SELECT split_part(p.id, ' ', 2)
  FROM (SELECT * FROM tidemark_data.followed each WHERE parts_of = tidemark_data.present(each) OFFSET 0) f,
    jsonb_populate_recordset(NULL::tidemark_data.part, f.wanted -> 'parts') p
  WHERE CASE
    -- Its table is no partition here. A promotion makes the parent's index, and attaches this one.
    WHEN p.kind = 'INDEX' AND p.parent <> '' AND NOT (SELECT relispartition FROM pg_class WHERE oid = parts_of) THEN EXISTS (
      SELECT FROM tidemark_data.indexes_on(parts_of) here
        LEFT JOIN pg_constraint c ON (conrelid, conindid) = (parts_of, index) AND contype <> 'f'
      WHERE (here.name, shape, is_unique, coalesce(pg_get_constraintdef(c.oid), ''))
        = (p.name::name, tidemark_data.index_shape(p.definition), p."unique", p."constraint"))
    WHEN (p.id = ANY (made_parts)) IS NOT TRUE THEN false
    WHEN due_at IS NULL THEN true
    WHEN p.kind = 'INDEX' THEN EXISTS (
      SELECT FROM pg_index JOIN pg_class c ON c.oid = indexrelid
      WHERE (indrelid, relname, indisunique, relispartition) = (parts_of, p.name::name, p."unique", p.parent <> ''))
    WHEN p.kind IN ('CHECK', 'FOREIGN_KEY') THEN EXISTS (SELECT FROM pg_constraint WHERE (conrelid, conname) = (parts_of, p.name::name))
    WHEN p.kind = 'DEFAULT' THEN EXISTS (SELECT FROM pg_attribute WHERE (attrelid, attname) = (parts_of, p.name::name) AND atthasdef)
    WHEN p.kind = 'POLICY' THEN EXISTS (SELECT FROM pg_policy WHERE (polrelid, polname) = (parts_of, p.name::name))
    WHEN p.kind IN ('IDENTITY', 'OWNED_BY') THEN tidemark_data.table_of('pg_class', to_regclass(p.definition)) = parts_of
    WHEN p.kind = 'STATISTICS' THEN EXISTS (SELECT FROM pg_statistic_ext WHERE format('%s.%I', stxnamespace::regnamespace, stxname) = p.name)
    ELSE true END;
END $$;
