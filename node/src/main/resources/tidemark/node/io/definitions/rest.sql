-- The statements of definitions.sql that belong to no schema, relation, type or routine. Most DDL needs none of them, and
-- so neither plans them nor locks their catalogs.
UNION ALL
SELECT 'FOUNDATION', 0, oid, 'extension ' || extname,
  format('CREATE EXTENSION IF NOT EXISTS %I SCHEMA %s CASCADE', extname, extnamespace::regnamespace)
FROM pg_extension WHERE extname <> 'plpgsql'
UNION ALL
-- The column with the locale has another name in each version.
SELECT 'FOUNDATION', 0, oid, 'collation ' || oid::regcollation,
  format(
    'CREATE COLLATION IF NOT EXISTS %s (%s)', oid::regcollation,
    concat_ws(
      ', ',
      'PROVIDER = ' || CASE collprovider WHEN 'i' THEN 'icu' WHEN 'b' THEN 'builtin' ELSE 'libc' END,
      'DETERMINISTIC = ' || collisdeterministic,
      'LOCALE = ' || quote_literal(coalesce(fields ->> 'colllocale', fields ->> 'colliculocale')),
      'RULES = ' || quote_literal(fields ->> 'collicurules'),
      'LC_COLLATE = ' || quote_literal(collcollate), 'LC_CTYPE = ' || quote_literal(collctype)))
FROM pg_collation c, to_jsonb(c) fields
WHERE collnamespace IN (SELECT oid FROM space) AND oid NOT IN (TABLE foreign_to_us)
UNION ALL
-- The same for what comes with PostgreSQL or an extension.
SELECT 'REVOCATION', 0, 2, 'a revocation on ' || name,
  format(
    'SELECT tidemark.revoke_shipped(%L, %L, %L, %L, %L)', word, name, privilege_type,
    CASE grantee WHEN 0 THEN 'public' ELSE pg_get_userbyid(grantee) END, oid < 16384)
FROM shipped,
  LATERAL (
    SELECT grantee, privilege_type FROM aclexplode(initial)
    EXCEPT SELECT grantee, privilege_type FROM aclexplode(acl)) revoked
WHERE grantee <> role AND (grantee = 0 OR grantee IN (SELECT oid FROM pg_roles)) AND privilege_type <> 'MAINTAIN'
UNION ALL
-- Only a superuser can grant on those. Tidemark's role is taken to be one on the replica if it is here.
SELECT DISTINCT CASE WHEN rolsuper THEN 'GRANT' ELSE 'UNSUPPORTED' END, 0::oid, 3::oid,
  format('a grant on %s to %s', name, receiver),
  CASE WHEN NOT rolsuper THEN '' ELSE format(
    'SELECT tidemark.grant_shipped(%L, %L)',
    format(
      'GRANT %s ON %s %s TO %s%s', privilege_type, replace(word, 'FUNCTION', 'ROUTINE'),
      CASE word WHEN 'LANGUAGE' THEN quote_ident(name) ELSE name END, receiver, CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END),
    shipped.oid < 16384) END
FROM shipped JOIN pg_roles ON rolname = current_user,
  LATERAL (
    SELECT grantee, privilege_type, is_grantable FROM aclexplode(acl) WHERE privilege_type <> 'MAINTAIN'
    EXCEPT SELECT grantee, privilege_type, is_grantable FROM aclexplode(initial)) granted,
  concat(CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END) receiver
WHERE grantee <> role AND pg_get_userbyid(grantee) <> current_user
UNION ALL
-- The same for default privileges, but those that only let Tidemark's role read new sequences.
SELECT 'GRANT', 0, 7, pg_describe_object(d.tableoid, d.oid, 0),
  format(
    'ALTER DEFAULT PRIVILEGES FOR ROLE %s%s ' || change, defaclrole::regrole, ' IN SCHEMA ' || nullif(defaclnamespace, 0)::regnamespace,
    privilege_type,
    CASE defaclobjtype
      WHEN 'r' THEN 'TABLES' WHEN 'S' THEN 'SEQUENCES' WHEN 'f' THEN 'ROUTINES' WHEN 'T' THEN 'TYPES' WHEN 'n' THEN 'SCHEMAS'
      ELSE 'LARGE OBJECTS' END,
    CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
FROM pg_default_acl d,
  LATERAL (SELECT CASE defaclnamespace WHEN 0 THEN acldefault(replace(defaclobjtype::text, 'S', 's')::"char", defaclrole) END) built_in(usual),
  LATERAL (
    SELECT 'GRANT %s ON %s TO %s' || CASE WHEN is_grantable THEN ' WITH GRANT OPTION' ELSE '' END, grantee, privilege_type
    FROM (SELECT * FROM aclexplode(CASE WHEN cardinality(defaclacl) > 0 THEN defaclacl END) EXCEPT SELECT * FROM aclexplode(usual)) granted
    WHERE pg_get_userbyid(grantee) <> current_user
    UNION ALL
    SELECT 'REVOKE %s ON %s FROM %s', grantee, privilege_type FROM aclexplode(usual)
    WHERE privilege_type <> 'MAINTAIN'
      AND (grantee, privilege_type) NOT IN (SELECT grantee, privilege_type FROM aclexplode(CASE WHEN cardinality(defaclacl) > 0 THEN defaclacl END))) changes(change)
WHERE (SELECT rolsuper FROM pg_roles WHERE rolname = current_user) AND (defaclnamespace = 0 OR defaclnamespace IN (SELECT oid FROM space))
UNION ALL
SELECT 'GRANT', 0, 3, 'the owner of ' || what, sql
FROM (
    SELECT 'extension ' || extname, extowner, format('SELECT tidemark.hand_over_extension(%L, %L)', extname, extowner::regrole)
    FROM pg_extension
    UNION ALL
    SELECT 'collation ' || oid::regcollation, collowner,
      format('DO %L', format('BEGIN ALTER COLLATION %s OWNER TO %s; END', oid::regcollation, collowner::regrole))
    FROM pg_collation WHERE collnamespace IN (SELECT oid FROM space) AND oid NOT IN (TABLE foreign_to_us)) object(what, role, sql)
  JOIN pg_roles ON oid = role
WHERE NOT rolsuper AND rolname <> current_user
UNION ALL
SELECT 'GRANT', 0, 7, what, format('DO %L', format('BEGIN EXECUTE format(%L, current_database(), %L); END', command, value))
FROM pg_database,
  LATERAL (
    VALUES ('the database''s connection limit', 'ALTER DATABASE %I CONNECTION LIMIT %s', nullif(datconnlimit, -1)::text),
      ('the comment on the database', 'COMMENT ON DATABASE %I IS %L', CASE WHEN oid >= 16384 THEN shobj_description(oid, 'pg_database') END))
    property(what, command, value)
WHERE datname = current_database() AND value IS NOT NULL
UNION ALL
SELECT 'UNSUPPORTED', 0, oid, pg_describe_object(class, oid, 0), ''
FROM (
  SELECT tableoid, oid FROM pg_operator WHERE oid >= 16384
  UNION ALL SELECT tableoid, oid FROM pg_opclass WHERE oid >= 16384
  UNION ALL SELECT tableoid, oid FROM pg_cast WHERE oid >= 16384 AND castsource NOT IN (SELECT rngtypid FROM pg_range)
  UNION ALL SELECT tableoid, oid FROM pg_ts_config WHERE oid >= 16384
  UNION ALL SELECT tableoid, oid FROM pg_ts_dict WHERE oid >= 16384
  UNION ALL SELECT tableoid, oid FROM pg_ts_parser WHERE oid >= 16384
  UNION ALL SELECT tableoid, oid FROM pg_ts_template WHERE oid >= 16384
  UNION ALL SELECT tableoid, oid FROM pg_opfamily WHERE oid >= 16384
  UNION ALL SELECT tableoid, oid FROM pg_conversion WHERE oid >= 16384
  UNION ALL SELECT tableoid, oid FROM pg_language WHERE oid >= 16384
  UNION ALL SELECT tableoid, oid FROM pg_am WHERE oid >= 16384
  UNION ALL SELECT tableoid, oid FROM pg_transform
  UNION ALL SELECT tableoid, oid FROM pg_type
  WHERE oid >= 16384 AND (typtype = 'p' OR typtype = 'b' AND typelem = 0)
  UNION ALL SELECT tableoid, oid FROM pg_foreign_data_wrapper
  UNION ALL SELECT tableoid, oid FROM pg_foreign_server
  UNION ALL SELECT 'pg_user_mapping'::regclass, umid FROM pg_user_mappings
  UNION ALL SELECT 'pg_subscription'::regclass, s.oid FROM pg_subscription s JOIN pg_database d ON d.oid = subdbid
  WHERE datname = current_database()
  -- Not those that only let Tidemark's role read new sequences, as it asks to.
  UNION ALL SELECT tableoid, oid FROM pg_default_acl,
    LATERAL (SELECT CASE defaclnamespace WHEN 0 THEN acldefault('s', defaclrole)::text[] ELSE ARRAY[]::text[] END) without_any(usual)
  WHERE NOT (SELECT rolsuper FROM pg_roles WHERE rolname = current_user) AND (defaclobjtype <> 'S' OR NOT defaclacl::text[] @> usual OR EXISTS (
    SELECT FROM unnest(defaclacl) item, aclexplode(ARRAY[item])
    WHERE item::text <> ALL (usual) AND (pg_get_userbyid(grantee) <> current_user OR privilege_type <> 'SELECT')))
  UNION ALL SELECT tableoid, oid FROM pg_namespace WHERE nspname ~ '^tidemark_(data$|retired_|portions$)'
  UNION ALL SELECT 'pg_class'::regclass, ftrelid FROM pg_foreign_table
  UNION ALL SELECT tableoid, oid FROM pg_event_trigger WHERE evtname !~ '^tidemark_'
  UNION ALL SELECT tableoid, oid FROM pg_publication WHERE pubname !~ '^tidemark_') other(class, oid)
WHERE oid NOT IN (SELECT oid FROM foreign_to_us)
  -- A switchover reads the new primary before it removes what that had as a replica. The table "serving" goes with the rest.
  AND CASE
    WHEN (SELECT count(*) < 3 FROM pg_class
          WHERE relname IN ('switchover', 'promotion', 'serving')
            AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = 'tidemark')) THEN true
    ELSE (pg_identify_object(class, oid, 0)).identity !~ '^[(]?tidemark_(data|portions|retired_[a-z0-9_]+)([.]|$)' END
UNION ALL
SELECT 'UNSUPPORTED', 0, 0, format('the revocation of %s on the database from PUBLIC', privilege), ''
FROM unnest(ARRAY['CONNECT', 'TEMPORARY']) privilege
WHERE NOT has_database_privilege('public', current_database(), privilege)
UNION ALL
SELECT DISTINCT 'UNSUPPORTED', 0::oid, 0::oid,
  format('the grant of %s on the database to %s', privilege_type, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END), ''
FROM pg_database, aclexplode(datacl)
WHERE datname = current_database() AND grantee <> datdba AND pg_get_userbyid(grantee) <> current_user
  AND (privilege_type = 'CREATE' OR privilege_type = 'TEMPORARY' AND grantee <> 0)
UNION ALL
SELECT 'UNSUPPORTED', 0, 0, 'the large objects', '' WHERE EXISTS (SELECT FROM pg_largeobject_metadata)
UNION ALL
SELECT 'UNSUPPORTED', 0, 0, 'the security labels', '' WHERE EXISTS (SELECT FROM pg_seclabel)
UNION ALL
SELECT 'UNSUPPORTED', 0, 0, format('the rows of %s, a table of an extension', oid::regclass), '' FROM pg_class c
WHERE relkind = 'r' AND (tableoid, oid) IN (SELECT classid, objid FROM pg_depend WHERE deptype = 'e')
UNION ALL
-- The gate carries some settings, but may have missed their last change. Of any other there is only the name, since a
-- value may be a secret. A search path is a list, which a literal would make one name.
SELECT CASE WHEN NOT is_carried THEN 'UNSUPPORTED' WHEN name = 'default_transaction_read_only' THEN 'REVOCATION' ELSE 'COMMENT' END, 0, 0,
  concat('the database''s setting ', name, ' for ' || nullif(setrole, 0)::regrole),
  CASE WHEN NOT is_carried THEN '' ELSE format(
    'DO %L',
    format(
      $$DECLARE command text := format('ALTER %%s DATABASE %%I SET ', %L, current_database()) || %L;
      BEGIN PERFORM set_config('search_path', %L, true); EXECUTE command;
        PERFORM pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true); END$$,
      concat('ROLE ' || nullif(setrole, 0)::regrole || ' IN'),
      name || CASE name WHEN 'search_path' THEN ' FROM CURRENT' ELSE ' = ' || quote_literal(value) END,
      CASE name WHEN 'search_path' THEN value ELSE 'pg_catalog, pg_temp' END)) END
FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase, unnest(setconfig) setting,
  split_part(setting, '=', 1) name, substr(setting, length(name) + 2) value,
  LATERAL (SELECT setrole = 0 AND lower(name) = ANY ({carried_settings}) OR name = 'default_transaction_read_only') carried(is_carried)
WHERE datname = current_database()
  AND (name <> 'default_transaction_read_only' OR setrole = 0 OR pg_get_userbyid(setrole) <> current_user)
