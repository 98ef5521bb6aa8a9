-- What a table's storage on a copy needs beside its own routines.

-- Drops an index. If a user's view depends on it, by a constant of regclass, it only gives up its name.
CREATE FUNCTION tidemark_data.discard_index(index regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('DROP INDEX %s', index);
EXCEPTION WHEN dependent_objects_still_exist THEN
  EXECUTE format('ALTER INDEX %s RENAME TO index_%s', index, index::oid);
END $$;

-- The indexes that users had made on a table's former storage, and that its present one has yet to get (see
-- UsersIndexes). "problem" says why the last attempt failed.
CREATE TABLE tidemark_data.pending_indexes (
  relation int4, name text, is_on_undo bool NOT NULL, definition text NOT NULL, problem text, PRIMARY KEY (relation, name));

-- Gives new, empty storage the indexes that users had made on the storage that it replaces, but none as unique. It puts
-- off one that calls a function or operator of their own, whose name has to be checked first. After a quarantine it puts
-- off all, since one may be the cause.
CREATE FUNCTION tidemark_data.copy_users_indexes(storage regclass, id int4) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  kind text := (SELECT split_part(relname, '_', 1) FROM pg_class WHERE oid = storage);
  former oid := (
    SELECT c.oid FROM pg_namespace n
    JOIN pg_depend ON refclassid = n.tableoid AND refobjid = n.oid AND classid = 'pg_class'::regclass
    JOIN pg_class c ON c.oid = objid
    WHERE nspname ~ '^tidemark_retired_\d' AND relkind = 'r' AND relname LIKE format('%s\_%%\_%s', kind, id::oid)
      AND tidemark.has_trusted_owner(c.oid)
    ORDER BY (storage::oid::int8 - c.oid::int8) & 4294967295 LIMIT 1); -- The last before this one. OIDs wrap around.
  index record;
BEGIN
  UPDATE tidemark_data.pending_indexes SET problem = NULL WHERE relation = id AND problem IS NOT NULL;
  FOR index IN
    SELECT relname, substring(pg_get_indexdef(oid) FROM '(?s)^.*? USING (.*)$') AS definition,
      EXISTS (SELECT FROM tidemark.quarantined WHERE relation = id)
        OR EXISTS (
          SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = indexrelid
            AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass, 'pg_type'::regclass)) AS is_put_off
    FROM pg_index JOIN pg_class ON oid = indexrelid
    WHERE indrelid = former AND indisvalid AND relname !~ '^(key_)?index_|^digest_'
  LOOP
    IF NOT index.is_put_off THEN
      BEGIN
        EXECUTE format('CREATE INDEX %I ON %s USING %s', index.relname, storage, index.definition);
        CONTINUE;
      EXCEPTION WHEN syntax_error_or_access_rule_violation THEN
        NULL; -- Its column is gone, or has another type. The later attempt records that.
      END;
    END IF;
    INSERT INTO tidemark_data.pending_indexes VALUES (id, index.relname, kind = 'undo', index.definition)
    ON CONFLICT (relation, name) DO UPDATE SET is_on_undo = excluded.is_on_undo, definition = excluded.definition;
  END LOOP;
END $$;

-- All that this server's results for a table's generated columns may depend on.
CREATE FUNCTION tidemark_data.basis_of(storage regclass) RETURNS text LANGUAGE plpgsql SET jit = off AS $basis$
BEGIN
  RETURN (
    SELECT md5(string_agg(({basis}), ' ' ORDER BY adnum))
    FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum),
      LATERAL (SELECT adbin::text, pg_get_expr(adbin, adrelid)) generated(tree, expression)
    WHERE adrelid = storage AND attgenerated = 's');
END $basis$;

-- See GeneratedColumnCheck. The arguments are the basis on which the columns were proven, and the script that proves
-- them. A session remembers another basis that has passed.
CREATE FUNCTION tidemark_data.prove_again() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
  basis text := tidemark_data.basis_of(tg_relid);
  memory text := 'tidemark.proven_' || tg_relid;
BEGIN
  IF basis <> tg_argv[0] AND basis IS DISTINCT FROM current_setting(memory, true) THEN
    EXECUTE tg_argv[1];
    PERFORM set_config(memory, basis, false);
  END IF;
  RETURN NULL;
END $$;

-- A promotion that takes rows back must not fail for this.
CREATE FUNCTION tidemark_data.keep_proven(proof text, VARIADIC storage regclass[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  part regclass;
BEGIN
  FOREACH part IN ARRAY storage LOOP
    EXECUTE format(
      'CREATE OR REPLACE TRIGGER _tm_proven AFTER INSERT OR UPDATE ON %1$s '
      'WHEN (current_setting(''application_name'') COLLATE "C" ~ ''^tidemark (apply|load)'') '
      'EXECUTE FUNCTION tidemark_data.prove_again(%2$L, %3$L); ALTER TABLE %1$s ENABLE ALWAYS TRIGGER _tm_proven',
      part, tidemark_data.basis_of(part), proof);
  END LOOP;
END $$;

-- A value that could be compressed comes to undo that way. For any other, the server would try again with every update
-- of its row, which takes ten times as long as storing it. So only the given columns are compressed there: an index
-- goes by its column's setting, and may have no room for a value otherwise. In a table so wide that the TOAST pointers
-- might not fit into a page, all are compressed.
CREATE FUNCTION tidemark_data.compress_only(undo regclass, columns name[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  is_wide boolean := (
    SELECT sum(CASE WHEN attlen < 0 THEN 24 ELSE attlen + 7 END) > 7800
    FROM pg_attribute WHERE attrelid = undo AND attnum > 0 AND NOT attisdropped);
  changes text := (
    SELECT string_agg(format('ALTER %I SET STORAGE %s', attname, CASE attstorage WHEN 'x' THEN 'EXTERNAL' ELSE 'EXTENDED' END), ', ')
    FROM pg_attribute
    WHERE attrelid = undo AND attnum > 0 AND (SELECT typstorage = 'x' FROM pg_type WHERE oid = atttypid)
      AND attname !~ '^_tm_dropped_' AND (attstorage = 'x') <> (is_wide OR attname = ANY (columns)));
BEGIN
  IF changes IS NOT NULL THEN
    EXECUTE format('ALTER TABLE %s %s', undo, changes);
  END IF;
END $$;
