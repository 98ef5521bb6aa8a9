-- What a table's storage on a copy needs beside its own routines.

-- Drops an index. If a user's view depends on it, by a constant of regclass, it only gives up its name.
CREATE FUNCTION tidemark_data.discard_index(index regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('DROP INDEX %s', index);
EXCEPTION WHEN dependent_objects_still_exist THEN
  EXECUTE format('ALTER INDEX %s RENAME TO index_%s', index, index::oid);
END $$;

-- Gives new, empty storage the indexes that users had made on the storage that it replaces, but none as unique. One
-- that calls a function or operator of their own is not parsed again. After a quarantine none is made: it may be why.
CREATE FUNCTION tidemark_data.copy_users_indexes(storage regclass, id int4) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  former oid := (
    SELECT max(c.oid) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE relname = (SELECT relname FROM pg_class WHERE oid = storage) AND nspname ~ '^tidemark_retired_\d'
      AND tidemark.has_trusted_owner(c.oid));
  statement text;
BEGIN
  FOR statement IN
    SELECT format(
      'CREATE INDEX %I ON %s USING %s', relname, storage, substring(pg_get_indexdef(oid) FROM '(?s)^.*? USING (.*)$'))
    FROM pg_index JOIN pg_class ON oid = indexrelid
    WHERE indrelid = former AND indisvalid AND relname !~ '^(key_)?index_|^digest_'
      AND NOT EXISTS (SELECT FROM tidemark.quarantined WHERE relation = id)
      AND NOT EXISTS (
        SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = indexrelid
          AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass, 'pg_type'::regclass))
  LOOP
    BEGIN
      EXECUTE statement;
    EXCEPTION WHEN syntax_error_or_access_rule_violation THEN
      NULL; -- Its column is gone, or has another type.
    END;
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
