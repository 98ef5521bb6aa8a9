-- All that a promoted replica needs beside the rows, as the JSON of a Definitions record. Run it with search_path =
-- pg_catalog, so that every name comes out qualified.
--
-- Each item has the OID of the object that it belongs to, or 0. The event trigger runs this too, inside users' DDL, with
-- "partial" true: for the objects that are "chosen", and only "with_rest" for what belongs to none (see rest.sql). Then
-- nothing may scan a catalog that grows with the schema.
--
-- Printing a definition takes a share lock on the tables that it mentions. So whatever is locked exclusively is
-- skipped, and listed as "busy". A statement that is too long is replaced by one that fails.
--
-- To start this query's plan takes longer than to print a table. So the trigger first tries it without the parts that are
-- marked as rare, on the condition of is-plain.sql. Mark only what gives no row on that condition.
WITH locked AS MATERIALIZED (
  SELECT relation AS oid FROM pg_locks
  WHERE locktype = 'relation' AND mode = 'AccessExclusiveLock' AND pid IS DISTINCT FROM pg_backend_pid()
    AND relation IN (SELECT oid FROM pg_class WHERE relpersistence <> 't')
    AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
    -- Whoever holds a lock on a table goes ahead of those who wait for it.
    AND relation NOT IN (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation')
), busy AS MATERIALIZED (
  SELECT oid FROM locked
  UNION
  SELECT indrelid FROM pg_index WHERE indexrelid IN (TABLE locked)
  UNION
  SELECT CASE classid
    WHEN 'pg_proc'::regclass THEN objid
    WHEN 'pg_rewrite'::regclass THEN (SELECT ev_class FROM pg_rewrite WHERE oid = objid)
    ELSE (SELECT polrelid FROM pg_policy WHERE oid = objid) END
  FROM locked JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = locked.oid
  WHERE classid IN ('pg_proc'::regclass, 'pg_rewrite'::regclass, 'pg_policy'::regclass)
), foreign_to_us AS MATERIALIZED (
  SELECT objid AS oid FROM pg_depend WHERE refclassid = 'pg_extension'::regclass AND deptype = 'e'
  UNION ALL SELECT oid FROM busy WHERE oid IS NOT NULL
), space AS MATERIALIZED (
  SELECT oid, nspname, nspowner, nspacl FROM pg_namespace
  -- One pattern for all of these would take a third of the trigger's time.
  WHERE nspname NOT IN ('information_schema', 'tidemark', 'tidemark_data', 'tidemark_portions', 'tidemark_cutoff')
    AND NOT nspname::text ^@ ANY (ARRAY['pg_', 'tidemark_grants_', 'tidemark_retired_'])
    AND (NOT nspname ^@ 'tidemark_' OR substr(nspname, 10) !~ '^([0-9a-f]+_[0-9]+(_notes)?|stop_[0-9a-f]+)$')
), any_rel AS NOT MATERIALIZED (
  SELECT c.oid, c.oid::regclass::text AS name, relkind, relpersistence, relowner, relacl, relispartition, relpartbound,
    relrowsecurity, relforcerowsecurity, relreplident, relispopulated, reltype,
    (SELECT string_agg(format('%s = %L', option_name, option_value), ', ')
     FROM pg_options_to_table(reloptions)) AS options,
    CASE relkind
      WHEN 'v' THEN 'VIEW' WHEN 'm' THEN 'MATERIALIZED VIEW' WHEN 'S' THEN 'SEQUENCE' ELSE 'TABLE' END AS word
  FROM pg_class c
  WHERE relkind IN ('r', 'p', 'v', 'm', 'S') AND relnamespace IN (SELECT oid FROM space)
    AND c.oid NOT IN (SELECT oid FROM foreign_to_us)
), rel AS MATERIALIZED (
  SELECT * FROM any_rel WHERE oid {chosen}
), col AS MATERIALIZED (
  SELECT r.oid, r.name AS of, r.relkind, r.relowner, attnum, quote_ident(attname) AS name, attnotnull, attgenerated, attacl,
    atttypid,
    (SELECT string_agg(format('%s = %L', option_name, option_value), ', ')
     FROM pg_options_to_table(attoptions) WHERE option_name ^@ 'n_distinct') AS options,
    nullif(attstattarget, -1) AS statistics, nullif(attstorage, typstorage) AS storage, attcompression,
    format_type(atttypid, atttypmod)
      || CASE WHEN attcollation <> typcollation THEN ' COLLATE ' || attcollation::regcollation ELSE '' END AS type,
    CASE
      WHEN atthasdef THEN (
        SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef
        WHERE (adrelid, adnum) = (attrelid, attnum)) END AS expression
  FROM rel r JOIN pg_attribute ON attrelid = r.oid AND attnum > 0 AND NOT attisdropped
  JOIN pg_type y ON y.oid = atttypid
  WHERE relkind <> 'S'
), column_list AS MATERIALIZED (
  SELECT oid,
    json_agg(
      json_build_object(
        'number', attnum, 'name', name, 'type', type,
        'not_null', attnotnull
          AND (
            SELECT true FROM pg_constraint
            WHERE conrelid = col.oid AND conkey[1] = attnum AND contype = 'n' AND NOT convalidated LIMIT 1) IS NULL,
        'generated', CASE attgenerated WHEN '' THEN '' ELSE coalesce(expression, '') END,
        'virtual', attgenerated = 'v')
      ORDER BY attnum) AS columns
  FROM col GROUP BY oid
-- BEGIN RARE
), any_typ AS NOT MATERIALIZED (
  SELECT y.*, y.oid::regtype::text AS name, CASE typtype WHEN 'd' THEN 'DOMAIN' ELSE 'TYPE' END AS word
  FROM pg_type y
  WHERE typnamespace IN (SELECT oid FROM space) AND y.oid NOT IN (SELECT oid FROM foreign_to_us)
    AND (typtype IN ('e', 'd', 'r') OR typtype = 'c' AND (SELECT relkind FROM pg_class WHERE oid = typrelid) = 'c')
), typ AS MATERIALIZED (
  SELECT * FROM any_typ WHERE oid {chosen}
), any_routine AS NOT MATERIALIZED (
  SELECT p.oid, prokind, proowner, proacl, prosqlbody IS NOT NULL AS parsed, pronargdefaults > 0 AS has_defaults,
    prosecdef, oidvectortypes(proargtypes) AS arguments,
    (prokind <> 'a' AND NOT (SELECT lanpltrusted FROM pg_language WHERE oid = prolang)
        OR prosecdef AND prorettype = 'trigger'::regtype)
      AND NOT has_function_privilege('public', p.oid, 'EXECUTE') AS privileged,
    proleakproof OR prosupport::oid <> 0
      OR prokind <> 'a' AND NOT (SELECT lanpltrusted FROM pg_language WHERE oid = prolang) AS by_superuser,
    format('%s.%I(%s)', pronamespace::regnamespace, proname, oidvectortypes(proargtypes)) AS name,
    format('%s.%I', pronamespace::regnamespace, proname) AS bare_name,
    EXISTS (
      SELECT FROM pg_depend d
      WHERE classid = 'pg_proc'::regclass AND objid = p.oid
        AND (
          refclassid = 'pg_class'::regclass
            OR refclassid = 'pg_type'::regclass
              AND EXISTS (
                SELECT FROM pg_type y JOIN pg_type e ON e.oid IN (y.oid, y.typelem)
                JOIN pg_class c ON c.oid = e.typrelid
                WHERE y.oid = refobjid AND relkind <> 'c'))) AS needs_tables
  FROM pg_proc p
  WHERE p.oid >= 16384 AND pronamespace IN (SELECT oid FROM space) AND p.oid NOT IN (SELECT oid FROM foreign_to_us)
    AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'i')
), routine AS MATERIALIZED (
  SELECT * FROM any_routine WHERE oid {chosen}
-- END RARE
), seq AS MATERIALIZED (
  SELECT r.oid, r.name, r.relpersistence, s.*, d.deptype, d.refobjid AS of, quote_ident(a.attname) AS owning_column,
    a.attidentity,
    format(
      'INCREMENT %s MINVALUE %s MAXVALUE %s START %s CACHE %s%s', seqincrement, seqmin, seqmax, seqstart, seqcache,
      CASE WHEN seqcycle THEN ' CYCLE' END) AS options
  FROM (
    SELECT oid, name, relpersistence FROM rel WHERE relkind = 'S'
    UNION
    SELECT owned.* FROM rel t,
      LATERAL (
        SELECT s.oid, s.name, s.relpersistence FROM pg_depend, LATERAL (SELECT * FROM any_rel WHERE oid = objid OFFSET 0) s
        WHERE refclassid = 'pg_class'::regclass AND refobjid = t.oid AND refobjsubid > 0
          AND classid = 'pg_class'::regclass AND relkind = 'S'
        OFFSET 0) owned
    WHERE {partial}) r
  JOIN pg_sequence s ON seqrelid = r.oid
  LEFT JOIN pg_depend d ON classid = 'pg_class'::regclass AND objid = r.oid AND refclassid = 'pg_class'::regclass
    AND deptype IN ('a', 'i')
  LEFT JOIN pg_attribute a ON (attrelid, attnum) = (refobjid, refobjsubid)
-- BEGIN RARE
), skipped(oid, word, name, role, acl, letter) AS MATERIALIZED (
  -- To print privileges takes no lock, so a report has those of what is busy too.
  SELECT b.oid, found.* FROM busy b,
    LATERAL (
      SELECT CASE relkind WHEN 'S' THEN 'SEQUENCE' ELSE 'TABLE' END, oid::regclass::text, relowner, relacl,
        CASE relkind WHEN 'S' THEN 's' ELSE 'r' END
      FROM pg_class WHERE oid = b.oid
      UNION ALL
      SELECT 'ROUTINE', format('%s.%I(%s)', pronamespace::regnamespace, proname, oidvectortypes(proargtypes)), proowner, proacl, 'f'
      FROM pg_proc WHERE oid = b.oid
      OFFSET 0) found
  WHERE {partial} AND b.oid {chosen}
-- END RARE
), owned(owner, word, grant_word, name, role, acl, initial) AS (
  SELECT oid, 'SCHEMA', 'SCHEMA', quote_ident(nspname), nspowner, coalesce(nspacl, acldefault('n', nspowner)),
    acldefault('n', nspowner)
  FROM space WHERE oid {chosen}
  UNION ALL SELECT oid, word, CASE relkind WHEN 'S' THEN word ELSE 'TABLE' END, name, relowner, relacl,
    acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner)
  FROM rel
  -- BEGIN RARE
  UNION ALL SELECT oid, word, word, name, typowner, typacl, acldefault('T', typowner) FROM typ
  UNION ALL SELECT oid, 'ROUTINE', 'ROUTINE', name, proowner, proacl, acldefault('f', proowner) FROM routine
  UNION ALL SELECT oid, word, word, name, role, acl, acldefault(letter::"char", role) FROM skipped
), shipped(oid, word, name, role, acl, initial) AS (
  -- What comes with PostgreSQL or an extension, and has privileges. Those of information_schema are not recorded.
  SELECT id, word, name, role, acl,
    coalesce(
      (SELECT initprivs FROM pg_init_privs WHERE (objoid, classoid, objsubid) = (id, catalog, 0)),
      acldefault(letter::"char", role) || CASE WHEN standard <> '' THEN ARRAY[makeaclitem(0, role, standard, false)] END)
  FROM (
    SELECT tableoid, oid, 'FUNCTION', 'f', oid::regprocedure::text, proowner, proacl, '' FROM pg_proc
    WHERE proacl IS NOT NULL
    UNION ALL SELECT tableoid, oid, 'TABLE', 'r', oid::regclass::text, relowner, relacl,
      CASE WHEN relnamespace = to_regnamespace('information_schema') THEN 'SELECT' END
    FROM pg_class WHERE relacl IS NOT NULL AND relkind <> 'S'
    UNION ALL SELECT tableoid, oid, 'SEQUENCE', 's', oid::regclass::text, relowner, relacl, '' FROM pg_class
    WHERE relacl IS NOT NULL AND relkind = 'S'
    UNION ALL SELECT tableoid, oid, 'TYPE', 'T', oid::regtype::text, typowner, typacl, '' FROM pg_type
    WHERE typacl IS NOT NULL
    UNION ALL SELECT tableoid, oid, 'LANGUAGE', 'l', lanname, lanowner, lanacl, '' FROM pg_language
    WHERE lanacl IS NOT NULL
    UNION ALL SELECT tableoid, oid, 'SCHEMA', 'n', nspname, nspowner, nspacl, 'USAGE' FROM pg_namespace
    WHERE nspname IN ('pg_catalog', 'information_schema')) listed(catalog, id, word, letter, name, role, acl, standard)
  WHERE {with_rest}
    AND (id < 16384 OR id IN (TABLE foreign_to_us) AND id NOT IN (SELECT oid FROM busy WHERE oid IS NOT NULL))
), object(catalog, id, role, name, word, signature, has_code, takes_code) AS {kept} (
  SELECT 'pg_class'::regclass::oid, oid, relowner, name, word, name, relkind = 'v', true FROM any_rel
  UNION ALL SELECT 'pg_type'::regclass::oid, oid, typowner, name, word, name,
    (SELECT true FROM pg_constraint WHERE contypid = y.oid LIMIT 1) IS TRUE, true
  FROM any_typ y
  UNION ALL SELECT 'pg_proc'::regclass::oid, oid, proowner, bare_name, 'ROUTINE', name, true, parsed OR has_defaults
  FROM any_routine WHERE NOT by_superuser
  -- END RARE
), chosen(catalog, id, role, name) AS MATERIALIZED (
  SELECT 'pg_class'::regclass::oid, oid, relowner, name FROM rel
  -- BEGIN RARE
  UNION ALL SELECT 'pg_type'::regclass, oid, typowner, name FROM typ
  UNION ALL SELECT 'pg_proc'::regclass, oid, proowner, bare_name FROM routine WHERE NOT by_superuser
), trusted_routine AS NOT MATERIALIZED (
  SELECT oid, prosrc, proconfig FROM pg_proc p
  WHERE oid >= 16384 AND prosqlbody IS NULL AND prokind <> 'a' AND pg_has_role(proowner, current_user, 'USAGE')
    AND pronamespace IN (SELECT oid FROM space) AND oid NOT IN (SELECT oid FROM foreign_to_us)
    AND (SELECT lanpltrusted FROM pg_language WHERE oid = prolang)
), trusted_body AS MATERIALIZED (
  SELECT oid, lower(prosrc) AS folded FROM trusted_routine
), called_by_name(caller, catalog, id) AS {kept} (
  -- PostgreSQL records no dependency for a body in a string. So this takes each name in a trusted function's body for a
  -- call, with its schema or in one that the function's own search_path has.
  SELECT DISTINCT p.oid, named.catalog, named.id
  FROM trusted_routine p,
    regexp_matches(prosrc, '(?:("[^"]+"|[\w$]+)\s*\.\s*)?("[^"]+"|[\w$]+)', 'g') word,
    LATERAL (
      SELECT CASE WHEN word[1] ^@ '"' THEN btrim(word[1], '"') ELSE lower(word[1]) END,
        CASE WHEN word[2] ^@ '"' THEN btrim(word[2], '"') ELSE lower(word[2]) END) used(schema, name),
    LATERAL (
      SELECT tableoid, oid, pronamespace FROM pg_proc WHERE proname = used.name::name
      UNION ALL SELECT tableoid, oid, relnamespace FROM pg_class WHERE relname = used.name::name
        AND relkind IN ('v', 'm', 'r', 'p')
      UNION ALL SELECT tableoid, oid, typnamespace FROM pg_type WHERE typname = used.name::name AND typtype = 'd')
      named(catalog, id, space_id)
    JOIN space ON space.oid = space_id
  WHERE nspname = used.schema
    OR used.schema IS NULL
      AND EXISTS (SELECT FROM unnest(proconfig) setting WHERE setting ^@ 'search_path=' AND strpos(setting, nspname) > 0)
  -- END RARE
), needed AS (
  -- What each chosen object is made of, by the steps of used_code taken backward. With all objects that adds nothing.
  WITH RECURSIVE below(top_catalog, top, catalog, id) AS (
    SELECT catalog, id, catalog, id FROM chosen
    UNION
    SELECT top_catalog, top, next.*
    FROM below,
      LATERAL (
        SELECT refclassid, refobjid FROM pg_depend
        WHERE classid = catalog AND objid = id AND (deptype = 'n' OR classid = 'pg_type'::regclass)
          AND (classid <> 'pg_trigger'::regclass OR refclassid = 'pg_type'::regclass)
          AND (classid <> 'pg_constraint'::regclass OR refclassid <> 'pg_class'::regclass)
          AND refclassid NOT IN ('pg_namespace'::regclass, 'pg_extension'::regclass, 'pg_publication'::regclass)
        UNION ALL
        SELECT classid, objid FROM pg_depend
        WHERE refclassid = catalog AND refobjid = id AND deptype IN ('a', 'i') AND catalog <> 'pg_proc'::regclass
          AND classid <> 'pg_publication_rel'::regclass
          -- A sequence has no parts, but the defaults of thousands of partitions may depend on it.
          AND (SELECT true FROM pg_sequence WHERE seqrelid = id AND catalog = 'pg_class'::regclass LIMIT 1) IS NULL
          -- Nor has an enum any with code, and all tables may depend on it.
          AND (SELECT true FROM pg_type WHERE oid = id AND typtype = 'e' AND catalog = 'pg_type'::regclass LIMIT 1) IS NULL
        -- BEGIN RARE
        UNION ALL
        SELECT unnest(ARRAY['pg_class'::regclass, tableoid]::oid[]), inhrelid FROM pg_inherits
        WHERE inhparent = id AND catalog = 'pg_inherits'::regclass
        UNION ALL
        SELECT unnest(ARRAY[c.catalog, 'pg_inherits'::regclass]::oid[]), c.id FROM called_by_name c
        WHERE below.catalog = 'pg_proc'::regclass AND caller = below.id
        -- END RARE
        OFFSET 0) next
    WHERE {partial}
  )
  TABLE below
-- BEGIN RARE
), used_code AS (
  -- Each object that may run a function, a view or a domain's check of a less privileged role, however indirectly.
  WITH RECURSIVE reached(catalog, id, role) AS (
    SELECT top_catalog, top, role
    FROM needed n, LATERAL (SELECT * FROM object o WHERE o.catalog = n.catalog AND o.id = n.id {probed}) o
    WHERE has_code AND NOT pg_has_role(role, current_user, 'USAGE')
    UNION
    SELECT next.*, role
    FROM reached,
      LATERAL (
        -- A promotion fires no trigger, and foreign keys are judged by the tables at their ends.
        SELECT classid, objid FROM pg_depend
        WHERE refclassid = catalog AND refobjid = id AND (deptype = 'n' OR classid = 'pg_type'::regclass)
          AND (classid <> 'pg_trigger'::regclass OR catalog = 'pg_type'::regclass)
          AND (classid <> 'pg_constraint'::regclass OR catalog <> 'pg_class'::regclass)
        UNION ALL
        SELECT refclassid, refobjid FROM pg_depend WHERE classid = catalog AND objid = id AND deptype IN ('a', 'i')
        UNION ALL
        -- A parent does not run its child's code, but a function that reads it may. So it goes under another catalog.
        SELECT tableoid, inhparent FROM pg_inherits WHERE inhrelid = id AND catalog IN ('pg_class'::regclass, tableoid)
        UNION ALL
        SELECT 'pg_proc'::regclass, caller FROM called_by_name c
        WHERE c.id = reached.id AND reached.catalog IN (c.catalog, 'pg_inherits'::regclass) AND NOT {partial}
        UNION ALL
        -- The same, but it splits only the bodies that have the name somewhere.
        SELECT 'pg_proc'::regclass, t.oid
        FROM trusted_body t,
          LATERAL (SELECT * FROM called_by_name WHERE caller = t.oid OFFSET 0) c
        WHERE c.id = reached.id AND reached.catalog IN (c.catalog, 'pg_inherits'::regclass) AND {partial}
          AND strpos(
            folded,
            lower(
              coalesce(
                (SELECT relname FROM pg_class WHERE oid = reached.id LIMIT 1),
                (SELECT proname FROM pg_proc WHERE oid = reached.id LIMIT 1),
                (SELECT typname FROM pg_type WHERE oid = reached.id LIMIT 1)))) > 0
        OFFSET 0) next
  )
  TABLE reached
-- END RARE
), author AS (
  SELECT id AS owner, role, name, true AS owns, '' AS target, role AS owning_role FROM chosen
  WHERE NOT pg_has_role(role, current_user, 'USAGE')
  -- BEGIN RARE
  UNION ALL
  -- These can be of objects that are not chosen, but use one that is.
  SELECT u.id, u.role, name, false, word || ' ' || signature, o.role
  FROM used_code u, LATERAL (SELECT * FROM object o WHERE o.catalog = u.catalog AND o.id = u.id {probed}) o
  WHERE (u.role <> o.role OR word = 'TABLE') AND takes_code
), printed_routine AS (
  -- Until its owner and its grants are right, a function is SECURITY INVOKER. That is not enough for one in an
  -- untrusted language, nor for a trigger's, whose privileges only CREATE TRIGGER checks. They are closed at once.
  SELECT *, CASE WHEN needs_tables THEN 'CODE' ELSE 'FUNCTION' END AS stage,
    concat(
      CASE WHEN prosecdef THEN format('; ALTER ROUTINE %s SECURITY INVOKER', name) END,
      CASE WHEN privileged THEN format('; REVOKE ALL ON ROUTINE %s FROM PUBLIC', name) END) AS suffix
  FROM routine WHERE prokind <> 'a'
  -- END RARE
), statement(stage, owner, rank, subject, sql) AS (
  SELECT 'FOUNDATION', oid, 0::oid, 'schema ' || quote_ident(nspname),
    format('CREATE SCHEMA IF NOT EXISTS %I', nspname)
  FROM space WHERE oid {chosen}
  UNION ALL
  SELECT DISTINCT 'FOUNDATION', 0::oid, 0::oid, 'role ' || role::regrole,
    format(
      'DO %L',
      format(
        $$BEGIN IF to_regrole(%L) IS NULL THEN CREATE ROLE %1$s NOLOGIN;
          IF NOT current_setting('is_superuser')::bool THEN GRANT %1$s TO CURRENT_USER; END IF;
        END IF; END$$,
        role::regrole))
  FROM owned
  -- BEGIN RARE
  UNION ALL
  SELECT 'FOUNDATION', y.oid, y.oid, 'type ' || name,
    CASE typtype
      WHEN 'e' THEN format(
        'CREATE TYPE %s AS ENUM (%s)', name,
        (SELECT string_agg(quote_literal(enumlabel), ', ' ORDER BY enumsortorder) FROM pg_enum WHERE enumtypid = y.oid))
      WHEN 'd' THEN format(
        'CREATE DOMAIN %s AS %s%s', name, format_type(typbasetype, typtypmod),
        ' COLLATE ' || nullif(typcollation, 0)::regcollation)
      WHEN 'r' THEN (
        SELECT format(
          'CREATE TYPE %s AS RANGE (SUBTYPE = %s, MULTIRANGE_TYPE_NAME = %s%s)', name,
          rngsubtype::regtype, rngmultitypid::regtype, ', COLLATION = ' || nullif(rngcollation, 0)::regcollation)
        FROM pg_range WHERE rngtypid = y.oid)
      ELSE format(
        'CREATE TYPE %s AS (%s)', name,
        (SELECT string_agg(
           format(
             '%I %s%s', attname, format_type(atttypid, atttypmod),
             ' COLLATE ' || nullif(nullif(attcollation, 0), 100)::regcollation),
           ', '
           ORDER BY attnum)
         FROM pg_attribute WHERE attrelid = typrelid AND NOT attisdropped)) END
  FROM typ y
  -- END RARE
  UNION ALL
  SELECT 'FOUNDATION', oid, oid, 'sequence ' || name,
    format(
      'CREATE %sSEQUENCE %s AS %s %s', CASE relpersistence WHEN 'u' THEN 'UNLOGGED ' END, name, seqtypid::regtype,
      options)
  FROM seq WHERE oid {chosen} AND deptype IS DISTINCT FROM 'i'
  -- BEGIN RARE
  UNION ALL
  SELECT stage, oid, oid, 'function ' || name, pg_get_functiondef(oid) || suffix FROM printed_routine WHERE NOT parsed
  UNION ALL
  SELECT 'CODE', oid, oid, 'aggregate ' || name,
    format(
      'CREATE AGGREGATE %s(%s) (%s)', bare_name,
      coalesce(nullif(pg_get_function_arguments(oid), ''), '*'),
      concat_ws(
        ', ', 'SFUNC = ' || aggtransfn, 'STYPE = ' || aggtranstype::regtype,
        'FINALFUNC = ' || nullif(aggfinalfn::oid, 0)::regproc, CASE WHEN aggfinalextra THEN 'FINALFUNC_EXTRA' END,
        'INITCOND = ' || quote_literal(agginitval), CASE aggkind WHEN 'h' THEN 'HYPOTHETICAL' END,
        'MSFUNC = ' || nullif(aggmtransfn::oid, 0)::regproc, 'MINVFUNC = ' || nullif(aggminvtransfn::oid, 0)::regproc,
        'MSTYPE = ' || nullif(aggmtranstype, 0)::regtype, 'MFINALFUNC = ' || nullif(aggmfinalfn::oid, 0)::regproc,
        CASE WHEN aggmfinalextra THEN 'MFINALFUNC_EXTRA' END, 'MINITCOND = ' || quote_literal(aggminitval)))
  FROM routine JOIN pg_aggregate ON aggfnoid = oid
  UNION ALL
  SELECT 'DEFAULT', oid, oid, 'the default of ' || name,
    format('ALTER DOMAIN %s SET DEFAULT %s', name, pg_get_expr(typdefaultbin, 0))
  FROM typ WHERE typdefaultbin IS NOT NULL
  -- END RARE
  UNION ALL
  SELECT 'DEFAULT', oid, oid, format('the default of %s.%s', of, name),
    format('ALTER TABLE ONLY %s ALTER %s SET DEFAULT %s', of, name, expression)
  FROM col WHERE expression IS NOT NULL AND attgenerated = ''
  UNION ALL
  SELECT CASE deptype WHEN 'a' THEN 'OWNED_BY' ELSE 'IDENTITY' END, of, oid, 'sequence ' || name,
    CASE deptype
      WHEN 'a' THEN format('ALTER SEQUENCE %s OWNED BY %s.%s', name, of::regclass, owning_column)
      ELSE format(
        'ALTER TABLE %s ALTER %s SET NOT NULL; ALTER TABLE %1$s ALTER %2$s ADD GENERATED %s AS IDENTITY (SEQUENCE NAME '
        '%s %s)',
        of::regclass, owning_column,
        CASE attidentity WHEN 'a' THEN 'ALWAYS' ELSE 'BY DEFAULT' END, name, options) END
  FROM seq WHERE of IN (SELECT oid FROM rel)
  -- BEGIN RARE
  UNION ALL
  -- A partition gets its parent's triggers, but may have turned one on or off.
  SELECT 'PROTECTION', r.oid, t.oid, format('trigger %I on %s', tgname, name),
    concat_ws(
      '; ',
      CASE WHEN tgparentid = 0 THEN coalesce(head || inputs || substr(definition, 1 + length(head)), definition) END,
      CASE
        WHEN tgenabled <> inherited THEN format(
          'ALTER TABLE %s %s TRIGGER %I', name,
          CASE tgenabled
            WHEN 'D' THEN 'DISABLE' WHEN 'O' THEN 'ENABLE' WHEN 'R' THEN 'ENABLE REPLICA' ELSE 'ENABLE ALWAYS' END,
          tgname) END)
  FROM rel r JOIN pg_trigger t ON tgrelid = r.oid,
    coalesce((SELECT p.tgenabled FROM pg_trigger p WHERE p.oid = t.tgparentid), 'O') inherited,
    pg_get_triggerdef(t.oid) definition,
    regexp_substr(definition, '^CREATE (CONSTRAINT )?TRIGGER (("[^"]*")+|[a-z0-9_]+) [A-Z ]+ UPDATE OF ') head,
    -- From 18 on, a stored generated column becomes a plain one, which no UPDATE names. So its inputs are watched too.
    concat((
      SELECT string_agg(DISTINCT quote_ident(input.attname) || ', ', '')
      FROM pg_attrdef a JOIN pg_attribute g ON (g.attrelid, g.attnum) = (adrelid, adnum)
      JOIN pg_depend ON (classid, objid, refobjid) = (a.tableoid, a.oid, adrelid)
      JOIN pg_attribute input ON (input.attrelid, input.attnum) = (adrelid, refobjsubid)
      WHERE adrelid = tgrelid AND adnum = ANY (tgattr) AND g.attgenerated = 's' AND input.attnum > 0
        AND input.attnum <> ALL (tgattr) AND current_setting('server_version_num')::int >= 180000)) inputs
  WHERE NOT tgisinternal AND (tgparentid = 0 OR tgenabled <> inherited)
  -- END RARE
  UNION ALL
  SELECT 'PROTECTION', oid, 0, 'row security on ' || name,
    format(
      'ALTER TABLE %s %s', name,
      concat_ws(
        ', ',
        CASE WHEN relrowsecurity THEN 'ENABLE ROW LEVEL SECURITY' END,
        CASE WHEN relforcerowsecurity THEN 'FORCE ROW LEVEL SECURITY' END))
  FROM rel WHERE relrowsecurity OR relforcerowsecurity
  -- BEGIN RARE
  UNION ALL
  -- If a restrictive policy cannot be made, this one stays in its place.
  SELECT 'PROTECTION', r.oid, 0, format('the stand-in for policy %I on %s', polname, name),
    format('CREATE POLICY %I ON %s AS RESTRICTIVE USING (false)', polname, name)
  FROM rel r JOIN pg_policy ON polrelid = r.oid WHERE NOT polpermissive
  -- END RARE
  UNION ALL
  SELECT CASE WHEN word IN ('TABLE', 'SEQUENCE', 'TYPE', 'DOMAIN') THEN 'OWNER' ELSE 'LATE_OWNER' END, owner, 1,
    'the owner of ' || name,
    format('ALTER %s %s OWNER TO %s', word, name, role::regrole)
  FROM owned WHERE owner NOT IN (SELECT oid FROM seq WHERE deptype = 'i')
  UNION ALL
  -- The default privileges of an object that the source has revoked. A new database's schema "public" is open to all.
  SELECT 'REVOCATION', owner, 2, 'a revocation on ' || name,
    format(
      'REVOKE %s ON %s %s FROM %s', privilege_type, grant_word, name,
      CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
  FROM owned,
    LATERAL (
      SELECT grantee, privilege_type FROM aclexplode(initial)
      UNION SELECT 0, unnest(ARRAY['USAGE', 'CREATE']) WHERE (word, name) = ('SCHEMA', 'public')
      EXCEPT SELECT grantee, privilege_type FROM aclexplode(acl)) revoked
  WHERE acl IS NOT NULL AND privilege_type <> 'MAINTAIN'
  -- BEGIN RARE
  UNION ALL
  SELECT 'SECURITY_DEFINER', oid, 4, 'SECURITY DEFINER of ' || name, format('ALTER ROUTINE %s SECURITY DEFINER', name)
  FROM routine WHERE prosecdef
  -- END RARE
  UNION ALL
  -- MAINTAIN gets a statement of its own, since older servers do not know it.
  -- So does each privilege that a role has passed on. Those come last, and first among them those that may be passed further.
  SELECT 'GRANT', owner, CASE WHEN delegate IS NULL THEN 3 WHEN is_grantable THEN 5 ELSE 6 END,
    concat('a grant on ', name, ' passed on by ' || delegate::regrole),
    format(
      'GRANT %s ON %s %s TO %s%s', string_agg(DISTINCT concat(privilege_type, columns), ', '),
      grant_word, name, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END,
      CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END)
  FROM (
      SELECT owner, grant_word, name, role, acl, NULL FROM owned WHERE acl IS NOT NULL
      UNION ALL SELECT oid, 'TABLE', of, relowner, attacl, ' (' || name || ')' FROM col WHERE attacl IS NOT NULL
      -- BEGIN RARE
      UNION ALL SELECT oid, word, name, role, attacl, format(' (%I)', attname) FROM skipped,
        LATERAL (SELECT attname, attacl FROM pg_attribute WHERE attrelid = oid AND attnum > 0 AND NOT attisdropped OFFSET 0) columns
      WHERE word = 'TABLE' AND attacl IS NOT NULL
      -- END RARE
    ) granted(owner, grant_word, name, role, acl, columns),
    aclexplode(acl), nullif(grantor, role) delegate
  WHERE grantee <> role OR columns IS NOT NULL
  GROUP BY owner, grant_word, name, grantee, is_grantable, privilege_type = 'MAINTAIN', delegate,
    CASE WHEN delegate IS NOT NULL THEN concat(privilege_type, columns) END
  -- BEGIN RARE
  UNION ALL
  -- From 17 on, a multirange follows its range. As with a grant, the role gains something.
  SELECT 'GRANT', y.oid, 3, 'the owner of ' || rngmultitypid::regtype,
    format('DO %L', format(
      $$BEGIN IF current_setting('server_version_num')::int < 170000 THEN ALTER TYPE %s OWNER TO %s; END IF; END$$,
      rngmultitypid::regtype, (SELECT typowner::regrole FROM pg_type WHERE oid = rngmultitypid)))
  FROM typ y JOIN pg_range ON rngtypid = y.oid
  UNION ALL
  SELECT 'GRANT', r.oid, 3, format('the owner of statistics %I', stxname),
    format('DO %L', format('BEGIN ALTER STATISTICS %s.%I OWNER TO %s; END', stxnamespace::regnamespace, stxname, stxowner::regrole))
  FROM rel r JOIN pg_statistic_ext s ON stxrelid = r.oid WHERE stxowner <> relowner AND stxname !~ '^tidemark_stop_[0-9a-f]{32}_'
  -- END RARE
  UNION ALL
  SELECT 'TUNING', oid, oid, 'the options of ' || name, format('ALTER TABLE %s SET (%s)', name, options) FROM rel
  WHERE relkind = 'r' AND options IS NOT NULL
  UNION ALL
  SELECT 'TUNING', r.oid, r.oid, 'the TOAST options of ' || name,
    format(
      'ALTER TABLE %s SET (%s)', name,
      (SELECT string_agg(format('toast.%I = %L', option_name, option_value), ', ') FROM pg_options_to_table(t.reloptions)))
  FROM rel r JOIN pg_class c USING (oid) JOIN pg_class t ON t.oid = c.reltoastrelid WHERE t.reloptions IS NOT NULL
  UNION ALL
  -- A table that is made to inherit keeps its columns as its own too, so its parent could not drop them.
  SELECT 'COMMENT', oid, oid, format('that columns of %s are only inherited', name),
    format(
      'UPDATE pg_attribute SET attislocal = false WHERE attrelid = %L::regclass AND attname = ANY (%L) AND attinhcount > 0',
      name, array_agg(attname ORDER BY attnum))
  FROM rel JOIN pg_attribute ON attrelid = oid WHERE NOT relispartition AND NOT attislocal AND NOT attisdropped
  GROUP BY oid, name
  UNION ALL
  -- From 18 on, the same holds for a NOT NULL.
  SELECT 'COMMENT', r.oid, min(c.oid), format('that NOT NULL constraints of %s are only inherited', name),
    format(
      $$UPDATE pg_constraint SET conislocal = false FROM pg_attribute WHERE conrelid = %L::regclass AND contype = 'n'
        AND coninhcount > 0 AND (attrelid, attnum) = (conrelid, conkey[1]) AND attname = ANY (%L)$$,
      name, array_agg(attname ORDER BY attnum))
  FROM rel r JOIN pg_constraint c ON conrelid = r.oid JOIN pg_attribute ON (attrelid, attnum) = (conrelid, conkey[1])
  WHERE NOT relispartition AND contype = 'n' AND NOT conislocal GROUP BY r.oid, name
  UNION ALL
  SELECT 'COMMENT', s.oid, s.oid, 'the persistence of ' || s.name,
    format('ALTER SEQUENCE %s SET %s', s.name, CASE s.relpersistence WHEN 'u' THEN 'UNLOGGED' ELSE 'LOGGED' END)
  FROM seq s JOIN pg_class r ON r.oid = of WHERE s.oid {chosen} AND deptype = 'i' AND s.relpersistence <> r.relpersistence
  UNION ALL
  SELECT 'TUNING', oid, oid, 'the replica identity of ' || name,
    format(
      'ALTER TABLE %s REPLICA IDENTITY %s', name,
      CASE relreplident
        WHEN 'f' THEN 'FULL'
        ELSE coalesce(
          (SELECT 'USING INDEX ' || quote_ident(relname) FROM pg_index JOIN pg_class x ON x.oid = indexrelid
           WHERE indrelid = rel.oid AND indisreplident),
          'NOTHING') END)
  FROM rel WHERE relkind IN ('r', 'p') AND relreplident <> 'd'
  UNION ALL
  SELECT 'TUNING', oid, oid, format('the options of %s.%s', of, name),
    format('ALTER TABLE ONLY %s ALTER %s SET %s', of, name, setting)
  FROM col,
    unnest(
      ARRAY[
        'STATISTICS ' || statistics, '(' || options || ')',
        'STORAGE '
          || CASE storage
            WHEN 'p' THEN 'PLAIN' WHEN 'e' THEN 'EXTERNAL' WHEN 'm' THEN 'MAIN' WHEN 'x' THEN 'EXTENDED' END,
        'COMPRESSION ' || CASE attcompression WHEN 'l' THEN 'lz4' WHEN 'p' THEN 'pglz' END]) setting
  WHERE relkind IN ('r', 'p', 'm') AND (num_nonnulls(statistics, options, storage) > 0 OR attcompression <> '')
    AND setting IS NOT NULL
  UNION ALL
  SELECT 'TUNING', r.oid, x.oid, 'the options of ' || x.oid::regclass, sql
  FROM rel r JOIN pg_index ON indrelid = r.oid JOIN pg_class x ON x.oid = indexrelid,
    unnest(
      ARRAY[
        format('ALTER INDEX %s SET (', x.oid::regclass)
          || (SELECT string_agg(format('%I = %L', option_name, option_value), ', ') FROM pg_options_to_table(x.reloptions))
          || ')',
        CASE WHEN indisclustered THEN format('ALTER TABLE %s CLUSTER ON %I', name, x.relname) END]) sql
  WHERE x.relkind = 'i' AND indisvalid AND (indisclustered OR x.reloptions IS NOT NULL) AND sql IS NOT NULL
  UNION ALL
  SELECT 'TUNING', r.oid, indexrelid, 'the options of ' || indexrelid::regclass,
    format('ALTER INDEX %s ALTER %s SET STATISTICS %s', indexrelid::regclass, attnum, attstattarget)
  FROM rel r JOIN pg_index ON indrelid = r.oid,
    LATERAL (SELECT attnum, attstattarget FROM pg_attribute WHERE attrelid = indexrelid OFFSET 0) expressions
  WHERE indexprs IS NOT NULL AND indisvalid AND r.relkind <> 'p' AND attstattarget > 0
  UNION ALL
  -- From 18 on, a NOT NULL has a name. Another may have got that by default, and then has such a statement too.
  SELECT 'TUNING', r.oid, c.oid, format('the name of constraint %I on %s', conname, name),
    format('DO %L', format(
      $$DECLARE present name := (
        SELECT conname FROM pg_constraint JOIN pg_attribute ON (attrelid, attnum) = (conrelid, conkey[1])
        WHERE conrelid = %1$L::regclass AND contype = 'n' AND attname = %2$L);
      holder oid := (SELECT oid FROM pg_constraint WHERE conrelid = %1$L::regclass AND contype = 'n' AND conname = %3$L);
      rename text := 'ALTER TABLE %%s RENAME CONSTRAINT %%I TO %%I';
      BEGIN IF present <> %3$L THEN
        IF holder IS NOT NULL THEN EXECUTE format(rename, %1$L, %3$L, 'not_null_' || holder); END IF;
        EXECUTE format(rename, %1$L, present, %3$L);
      END IF; END$$,
      name, attname, conname))
  FROM rel r JOIN pg_class t USING (oid) JOIN pg_constraint c ON conrelid = r.oid,
    LATERAL (SELECT attname FROM pg_attribute WHERE attrelid = conrelid AND attnum = conkey[1] OFFSET 0) constrained
  WHERE contype = 'n' AND convalidated AND coninhcount = 0 AND NOT t.relhassubclass
    AND conname <> concat(t.relname, '_', attname, '_not_null')
  -- BEGIN RARE
  UNION ALL
  SELECT 'TUNING', r.oid, s.oid, format('statistics %I', stxname),
    concat(
      pg_get_statisticsobjdef(s.oid),
      format('; ALTER STATISTICS %s.%I SET STATISTICS ', stxnamespace::regnamespace, stxname) || nullif(stxstattarget, -1))
  FROM rel r JOIN pg_statistic_ext s ON stxrelid = r.oid WHERE stxname !~ '^tidemark_stop_[0-9a-f]{32}_'
  -- END RARE
  UNION ALL
  SELECT CASE WHEN word IN ('INDEX', 'CONSTRAINT') THEN 'TUNING' ELSE 'COMMENT' END, owner, 0,
    'the comment on ' || name,
    CASE
      WHEN octet_length(description) > {longest} THEN {too_long}
      ELSE format('COMMENT ON %s %s IS %L', word, name, description) END
  FROM pg_description d
  JOIN (
    SELECT 'pg_namespace'::regclass, oid, 0, oid, 'SCHEMA', quote_ident(nspname) FROM space
    WHERE oid {chosen}
    UNION ALL SELECT 'pg_class', oid, 0, oid, word, name FROM rel
    UNION ALL SELECT 'pg_class', oid, attnum, oid, 'COLUMN', of || '.' || name FROM col
    -- BEGIN RARE
    UNION ALL SELECT 'pg_type', oid, 0, oid, word, name FROM typ
    UNION ALL SELECT 'pg_proc', oid, 0, oid, 'ROUTINE', name FROM routine
    -- END RARE
    UNION ALL SELECT 'pg_class', indexrelid, 0, oid, 'INDEX', indexrelid::regclass::text
    FROM rel JOIN pg_index ON indrelid = oid
    UNION ALL SELECT 'pg_constraint', c.oid, 0, r.oid, 'CONSTRAINT', format('%I ON %s', conname, name)
    FROM rel r JOIN pg_constraint c ON conrelid = r.oid
    -- BEGIN RARE
    UNION ALL SELECT 'pg_trigger', t.oid, 0, r.oid, 'TRIGGER', format('%I ON %s', tgname, name)
    FROM rel r JOIN pg_trigger t ON tgrelid = r.oid WHERE NOT tgisinternal
    UNION ALL SELECT 'pg_policy', p.oid, 0, r.oid, 'POLICY', format('%I ON %s', polname, name)
    FROM rel r JOIN pg_policy p ON polrelid = r.oid
    -- END RARE
  ) described(class, oid, part, owner, word, name)
    ON (classoid, objoid, objsubid) = (class, described.oid, part)
  WHERE (word, name, description) <> ('SCHEMA', 'public', 'standard public schema')
  -- BEGIN RARE
  UNION ALL
  SELECT 'OPERATOR_PATH', owner, 0, 'the operators of ' || name, string_agg(DISTINCT schema, ', ')
  FROM (
      SELECT r.oid, name, classid, objid FROM rel r,
        LATERAL (
          SELECT classid, objid FROM pg_depend
          WHERE refclassid = 'pg_class'::regclass AND refobjid = r.oid AND deptype IN ('a', 'i') OFFSET 0) parts
      UNION ALL SELECT y.oid, name, c.tableoid, c.oid FROM typ y JOIN pg_constraint c ON contypid = y.oid
      UNION ALL SELECT oid, name, 'pg_type'::regclass, oid FROM typ
      UNION ALL SELECT oid, name, 'pg_proc'::regclass, oid FROM routine) part(owner, name, catalog, id),
    LATERAL (
      SELECT (SELECT oprnamespace::regnamespace::text FROM pg_operator WHERE oid = refobjid AND oprname ~ '^[<=>]+$') FROM pg_depend
      WHERE classid = catalog AND objid = id AND refclassid = 'pg_operator'::regclass OFFSET 0) used(schema)
  WHERE schema IS NOT NULL AND EXISTS (SELECT FROM pg_operator WHERE oid >= 16384)
  GROUP BY owner, name
  UNION ALL
  SELECT 'REFRESH', oid, oid, 'the rows of ' || name, 'REFRESH MATERIALIZED VIEW ' || name FROM rel
  WHERE relkind = 'm' AND relispopulated
  UNION ALL
  SELECT 'UNSUPPORTED', owner, 0, concat(what, pg_describe_object(class, id, part)), ''
  FROM (
    SELECT 'the options of ', p.oid, 'pg_proc'::regclass::oid, p.oid, 0
    FROM routine JOIN pg_proc p USING (oid) JOIN pg_aggregate ON aggfnoid = p.oid
    WHERE greatest(aggcombinefn::oid, aggsortop) <> 0 OR aggtransspace <> 0 OR aggmtransspace <> 0 OR proparallel <> 'u'
      OR aggmtransfn::oid <> 0 AND aggmfinalmodify <> 'r'
      OR aggfinalmodify <> CASE aggkind WHEN 'n' THEN 'r' ELSE 'w' END::"char"
    UNION ALL SELECT 'the options of ', y.oid, 'pg_type'::regclass, y.oid, 0
    FROM typ y JOIN pg_range ON rngtypid = y.oid JOIN pg_opclass c ON c.oid = rngsubopc
    WHERE greatest(rngcanonical::oid, rngsubdiff::oid) <> 0 OR NOT opcdefault
    UNION ALL SELECT 'the disabling of the triggers of ', conrelid, c.tableoid, c.oid, 0
    FROM rel r JOIN pg_constraint c ON conrelid = r.oid
    WHERE contype = 'f' AND (SELECT true FROM pg_trigger WHERE tgconstraint = c.oid AND tgenabled IN ('D', 'R') LIMIT 1)
    UNION ALL SELECT 'the comment on ', 0, classoid, objoid, objsubid FROM pg_description
    WHERE {with_rest} AND objoid >= 16384
      AND classoid IN ('pg_collation'::regclass, 'pg_rewrite'::regclass, 'pg_statistic_ext'::regclass)
    UNION ALL SELECT 'the comment on ', y.oid, classoid, objoid, objsubid
    FROM typ y,
      LATERAL (
        SELECT tableoid, oid FROM pg_constraint WHERE contypid = y.oid
        UNION ALL SELECT 'pg_class'::regclass, y.typrelid) part(class, id)
      JOIN pg_description ON classoid = class AND objoid = id
    UNION ALL SELECT 'the privileges on ', 0, 'pg_class'::regclass, attrelid, attnum FROM pg_attribute
    WHERE {with_rest} AND attrelid < 16384 AND attacl IS NOT NULL
      AND attacl IS DISTINCT FROM (
        SELECT initprivs FROM pg_init_privs WHERE (objoid, classoid, objsubid) = (attrelid, 'pg_class'::regclass, attnum)))
    detail(what, owner, class, id, part)
  WHERE id NOT IN (SELECT oid FROM foreign_to_us)
  -- END RARE
  UNION ALL
  SELECT 'UNSUPPORTED', oid, 0, format('the %s of %s', what, name), ''
  FROM rel JOIN pg_class c USING (oid),
    unnest(
      ARRAY[
        CASE WHEN reltablespace <> 0 THEN 'tablespace' END, CASE WHEN reloftype <> 0 THEN 'type' END,
        CASE WHEN relam >= 16384 THEN 'access method' END]) what
  WHERE what IS NOT NULL
  {rest}
-- BEGIN RARE
), deferred(stage, owner, rank, subject, query) AS (
  -- Printing a query keeps its tables locked until the transaction ends. So each of these is left to a query of its
  -- own.
  SELECT stage, oid, oid, 'function ' || name, format('SELECT pg_get_functiondef(%s) || %L', oid, suffix)
  FROM printed_routine WHERE parsed
  UNION ALL
  SELECT 'CODE', oid, oid, lower(word) || ' ' || name,
    format(
      $$SELECT %L || rtrim(pg_get_viewdef(%s::oid), ';') || %L$$,
      format('CREATE %s %s%s AS ', word, name, ' WITH (' || options || ')'), oid,
      CASE relkind WHEN 'm' THEN ' WITH NO DATA' ELSE '' END)
  FROM rel WHERE relkind IN ('v', 'm')
  UNION ALL
  SELECT 'RULE', r.oid, w.oid, format('rule %I on %s', rulename, name),
    format(
      'SELECT pg_get_ruledef(%s) || %L', w.oid,
      CASE ev_enabled
        WHEN 'O' THEN ''
        ELSE format(
          ' ALTER TABLE %s %s RULE %I', name,
          CASE ev_enabled WHEN 'D' THEN 'DISABLE' WHEN 'R' THEN 'ENABLE REPLICA' ELSE 'ENABLE ALWAYS' END,
          rulename) END)
  FROM rel r JOIN pg_rewrite w ON ev_class = r.oid WHERE rulename <> '_RETURN'
  UNION ALL
  SELECT 'POLICY', r.oid, p.oid, format('policy %I on %s', polname, name),
    format(
      $$SELECT (SELECT concat(%L, ' USING (' || pg_get_expr(polqual, polrelid) || ')',
                            ' WITH CHECK (' || pg_get_expr(polwithcheck, polrelid) || ')')
              FROM pg_policy WHERE oid = %s)$$,
      format(
        'DROP POLICY IF EXISTS %I ON %s; CREATE POLICY %1$I ON %2$s AS %s FOR %s TO %s', polname, name,
        CASE WHEN polpermissive THEN 'PERMISSIVE' ELSE 'RESTRICTIVE' END,
        CASE polcmd
          WHEN 'r' THEN 'SELECT' WHEN 'a' THEN 'INSERT' WHEN 'w' THEN 'UPDATE' WHEN 'd' THEN 'DELETE' ELSE 'ALL' END,
        (SELECT string_agg(CASE role WHEN 0 THEN 'PUBLIC' ELSE role::regrole::text END, ', ')
         FROM unnest(polroles) role)),
      p.oid)
  FROM rel r JOIN pg_policy p ON polrelid = r.oid
-- END RARE
)
SELECT json_build_object(
  'busy', ARRAY(SELECT oid::int4 FROM busy WHERE oid {chosen}),
  'authors', ARRAY(
    SELECT json_build_object(
      'owner', owner::int4, 'role', pg_get_userbyid(role), 'name', name, 'owns', owns,
      'target', target, 'owning_role', owning_role::regrole::text)
    FROM author ORDER BY owner, owns DESC, role),
  'names', ARRAY(
    SELECT json_build_object(
      'owner', owner::int4, 'kind', kind, 'name', name, 'role', pg_get_userbyid(role), 'arguments', arguments)
    FROM (
      SELECT oid, 'SCHEMA', quote_ident(nspname), nspowner, '' FROM space WHERE oid {chosen}
      UNION ALL SELECT oid, 'RELATION', name, relowner, '' FROM rel
      -- BEGIN RARE
      UNION ALL SELECT oid, 'TYPE', name, typowner, '' FROM typ
      UNION ALL SELECT oid, 'TYPE', rngmultitypid::regtype::text, typowner, '' FROM typ JOIN pg_range ON rngtypid = oid
      UNION ALL SELECT oid, 'ROUTINE', bare_name, proowner, arguments FROM routine
      -- END RARE
    ) named(owner, kind, name, role, arguments)
    ORDER BY owner, name),
  'relations', ARRAY(
    SELECT json_build_object(
      'owner', oid::int4, 'name', name, 'unlogged', relpersistence = 'u',
      'columns', coalesce(columns, '[]'),
      'partition_key', CASE relkind WHEN 'p' THEN pg_get_partkeydef(oid) ELSE '' END,
      -- Enums hash by OID, and so may whatever can hold one. 100 is the default collation, 950 and 951 compare bytes.
      'key_portability', coalesce(
        (SELECT CASE
           WHEN bool_or(
               c.oid >= 16384 OR collation_id NOT IN (0, 100, 950, 951)
                 OR y.typtype = 'p' AND (y.typname <> 'anyenum' OR partstrat = 'h') OR y.typname = 'jsonb')
             OR bool_or(partexprs::text ~ ':(op)?funcid \d{5}|:inputcollid (?!0 |100 |95[01] )') THEN 'NONE'
           WHEN bool_or(collation_id <> 0 AND partstrat <> 'l' OR partexprs::text ~ ':inputcollid [^0]')
             THEN 'SAME_LOCALE' END
         FROM pg_partitioned_table, unnest(partclass::oid[], partcollation::oid[]) key(class_id, collation_id)
         JOIN pg_opclass c ON c.oid = class_id JOIN pg_type y ON y.oid = opcintype
         WHERE partrelid = rel.oid),
        'ANY_SERVER'),
      'parents', ARRAY(SELECT inhparent::int4 FROM pg_inherits WHERE inhrelid = oid ORDER BY inhseqno),
      'bound', coalesce(pg_get_expr(relpartbound, 0), ''))
    FROM rel
    LEFT JOIN column_list USING (oid)
    WHERE relkind IN ('r', 'p') ORDER BY oid),
  'indexes', ARRAY(
    SELECT json_build_object(
      'owner', r.oid::int4, 'table', r.name, 'name', quote_ident(x.relname),
      'qualified_name', indexrelid::regclass::text,
      'unique', indisunique, 'exclusion', indisexclusion,
      -- Only the printed text can say where its names end: they may be renamed at any moment.
      'method', regexp_replace(pg_get_indexdef(indexrelid), '^(?:"[^"]*"|[^"])*? USING ', ''),
      'constraint', coalesce(pg_get_constraintdef(c.oid), ''),
      'parent', coalesce((SELECT inhparent::regclass::text FROM pg_inherits WHERE inhrelid = indexrelid), ''),
      'parses_own_type', EXISTS (
        SELECT FROM regexp_matches(concat(indexprs, indpred), ':consttype (\d+)', 'g') found
        JOIN pg_type y ON y.oid = found[1]::oid
        WHERE y.oid >= 16384 AND typtype <> 'e'))
    FROM rel r JOIN pg_index ON indrelid = r.oid JOIN pg_class x ON x.oid = indexrelid
    LEFT JOIN pg_constraint c ON conindid = indexrelid AND conrelid = r.oid AND contype IN ('p', 'u', 'x')
    WHERE (indisvalid OR r.relkind = 'p') AND x.relname !~ '^tidemark_stop_[0-9a-f]{32}_' ORDER BY indexrelid),
  'constraints', ARRAY(
    SELECT json_build_object(
      'owner', owner::int4, 'kind', kind, 'target', target, 'name', name, 'definition', definition,
      'valid', valid, 'index', index, 'referenced', referenced::int4,
      'portability', CASE
        WHEN tree ~ ':inputcollid (?!0 |100 |95[01] )' THEN 'NONE'
        WHEN tree ~ ':inputcollid [^0]|:inputcollids |:(op)?funcid \d{5}' THEN 'SAME_LOCALE'
        ELSE 'ANY_SERVER' END,
      'calls_volatile', EXISTS (
        SELECT FROM regexp_matches(tree, ':(?:op)?funcid (\d+)', 'g') found JOIN pg_proc p ON p.oid = found[1]::oid
        WHERE provolatile = 'v'))
    FROM (
      SELECT r.oid, CASE contype WHEN 'f' THEN 'FOREIGN_KEY' ELSE 'CHECK' END, r.name, conname::text,
        -- A partition's part of a key has the parent's numbers for the columns of ON DELETE SET.
        pg_get_constraintdef(
          CASE WHEN confdelsetcols IS NULL THEN c.oid ELSE (
            WITH RECURSIVE above(id, parent) AS (
              SELECT c.oid, c.conparentid
              UNION ALL SELECT parent, (SELECT p.conparentid FROM pg_constraint p WHERE p.oid = parent) FROM above WHERE parent <> 0)
            SELECT id FROM above WHERE parent = 0) END),
        convalidated,
        CASE contype WHEN 'f' THEN conindid::regclass::text ELSE '' END, confrelid, conbin::text
      FROM rel r JOIN pg_constraint c ON conrelid = r.oid
      WHERE contype = 'c' AND conislocal OR contype = 'n' AND NOT convalidated
        -- A partition's part of its parent's foreign key is listed too: only there can it be added without a scan.
        OR contype = 'f'
          AND (
            conparentid = 0
              OR r.relkind = 'r' AND (SELECT p.conrelid FROM pg_constraint p WHERE p.oid = c.conparentid) <> r.oid)
      -- BEGIN RARE
      UNION ALL
      SELECT y.oid, 'DOMAIN', y.name, conname, pg_get_constraintdef(c.oid), convalidated, '', 0, conbin::text
      FROM typ y JOIN pg_constraint c ON contypid = y.oid WHERE contype = 'c'
      UNION ALL
      SELECT oid, 'DOMAIN', name, left(typname, 50) || '_not_null', 'CHECK (VALUE IS DISTINCT FROM NULL)', true, '', 0,
        ''
      FROM typ WHERE typnotnull
      -- END RARE
    ) listed(owner, kind, target, name, definition, valid, index, referenced, tree)
    ORDER BY target, name),
  'sequences', ARRAY(
    SELECT json_build_object(
      'owner', oid::int4, 'name', name, 'start', seqstart, 'increment', seqincrement,
      'min', seqmin, 'max', seqmax, 'cache', seqcache, 'cycle', seqcycle, 'owned_by', coalesce(of::int4, 0),
      'identity', deptype IS NOT DISTINCT FROM 'i')
    FROM seq WHERE oid {chosen} ORDER BY oid),
  -- BEGIN RARE
  'bindings', ARRAY(
    SELECT json_build_object(
      'owner', owner::int4, 'id', id::int4, 'kind', kind, 'name', name, 'arguments', arguments, 'result', result,
      'body', body, 'options', options, 'path', path)
    FROM (
      {bindings}) bound
    ORDER BY owner, id, kind, name, path),
  -- END RARE
  'sequence_uses', ARRAY(
    SELECT json_build_object('owner', col.oid::int4, 'sequence', sequence::int4, 'column', name, 'type', type)
    FROM col,
      LATERAL (
        SELECT objid FROM pg_depend
        WHERE refclassid = 'pg_class'::regclass AND refobjid = col.oid AND refobjsubid = attnum
          AND classid = 'pg_class'::regclass
        UNION
        SELECT refobjid FROM pg_depend
        WHERE expression IS NOT NULL AND classid = 'pg_attrdef'::regclass AND refclassid = 'pg_class'::regclass
          AND objid = (SELECT oid FROM pg_attrdef WHERE adrelid = col.oid AND adnum = attnum LIMIT 1)) used(sequence)
    WHERE relkind IN ('r', 'p') AND (SELECT true FROM pg_sequence WHERE seqrelid = sequence LIMIT 1)
    ORDER BY col.oid, attnum),
  'statements', ARRAY(
    SELECT json_build_object(
      'stage', stage, 'owner', owner::int4, 'rank', rank::int8, 'subject', subject, 'query', query,
      'sql', CASE WHEN octet_length(sql) > {longest} THEN {too_long} ELSE sql END,
      'creates', CASE
        WHEN stage IN ('FOUNDATION', 'FUNCTION', 'CODE') THEN owner::int4
        WHEN stage = 'IDENTITY' THEN rank::int4
        ELSE 0 END)
    FROM (
      SELECT *, NULL::text AS query FROM statement
      -- BEGIN RARE
      UNION ALL SELECT stage, owner, rank, subject, NULL, query FROM deferred
      -- END RARE
    ) listed
    ORDER BY rank, subject, sql))::text
WHERE {condition}
