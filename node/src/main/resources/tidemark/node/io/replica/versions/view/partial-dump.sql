-- pg_dump writes no rows of a view, so a dump of a table without Tidemark's storage would be empty, and say nothing.
-- The only code that it runs for a view is the output function of a constant in one of its definitions. So each view has
-- a trigger that never fires, with a constant of this type, whose output function refuses such a dump.
CREATE TYPE tidemark_data.dump_guard AS ENUM ('guard');

-- tidemark.allow_partial_dump lets such a dump through; there is no gain to measure. It is off since the dump then has no
-- replicated rows. Set it to dump only definitions, or your own tables. See journal/bugs/dump-of-a-table-had-no-rows.md.
-- PL/pgSQL cannot return cstring. A name is one too: a string that ends with a zero.
CREATE FUNCTION tidemark_data.dump_guard_out(tidemark_data.dump_guard) RETURNS name LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
  IF current_setting('application_name') <> 'pg_dump'
      AND (current_setting('row_security')::bool OR current_setting('synchronize_seqscans')::bool)
    OR current_setting('tidemark.allow_partial_dump', true) = 'on' OR to_regclass('tidemark.promotion') IS NOT NULL THEN
    RETURN 'guard';
  END IF;
  IF EXISTS (SELECT FROM pg_type JOIN pg_class c ON c.oid = typrelid WHERE typname ^@ '_tm_beside_' AND relname <> typname) THEN
    RAISE 'a placeholder has the name of a new type, so this dump could not be restored' USING ERRCODE = '40001',
      HINT = 'Try again, once the schema change is published. See "tidemark status".';
  END IF;
  IF EXISTS (SELECT FROM pg_class WHERE relnamespace = to_regnamespace('tidemark_data') AND relname = 'head') THEN
    RAISE 'a dump of a head would have no rows of replicated tables' USING ERRCODE = '0A000',
      DETAIL = 'The rows are on the shards.',
      HINT = 'Export with COPY (TABLE name) TO. To dump your own tables, name them with -t. '
        'To dump the head without those rows, set PGOPTIONS to "-c tidemark.allow_partial_dump=on".';
  END IF;
  -- By now pg_dump has locked all the tables that it will dump. Nothing says which view it has come to.
  IF EXISTS (
      SELECT oid FROM pg_class WHERE relnamespace = to_regnamespace('tidemark_data') AND relkind = 'r'
      EXCEPT
      SELECT relation FROM pg_locks WHERE pid = pg_backend_pid()) THEN
    RAISE 'a dump of a replicated table would have no rows' USING ERRCODE = '0A000',
      DETAIL = 'Each replicated table is a view here, of which pg_dump writes only the definition.',
      HINT = 'Export with COPY (TABLE name) TO, or dump the whole database. To dump your own tables, name them with -t. '
        'To dump the views without rows, set PGOPTIONS to "-c tidemark.allow_partial_dump=on".';
  END IF;
  PERFORM set_config('tidemark.allow_partial_dump', 'on', true); -- So that pg_locks is read only once.
  RETURN 'guard';
END $$;

-- No command gives an enum another output function, so that takes a superuser. A restored dump has the usual one again,
-- so the restore's last step calls this too (restore.sql).
CREATE FUNCTION tidemark_data.arm_dump_guard() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF (SELECT rolsuper FROM pg_roles WHERE rolname = current_user) THEN
    UPDATE pg_type SET typoutput = 'tidemark_data.dump_guard_out'::regproc
    WHERE oid = 'tidemark_data.dump_guard'::regtype AND typoutput = 'enum_out'::regproc;
  END IF;
END $$;

CREATE FUNCTION tidemark_data.refuse_partial_dumps(view regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT current_setting('is_superuser')::bool THEN
    RETURN;
  END IF;
  PERFORM tidemark_data.arm_dump_guard();
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = view AND tgname = '_tm_dump') THEN
    EXECUTE format(
      'CREATE TRIGGER _tm_dump AFTER DELETE ON %s WHEN (''guard''::tidemark_data.dump_guard IS NULL) '
      'EXECUTE FUNCTION suppress_redundant_updates_trigger()', view);
  END IF;
END $$;
