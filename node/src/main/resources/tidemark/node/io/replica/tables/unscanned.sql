-- Schema changes for which PostgreSQL would read a whole table, while all other tables wait. The source has checked the rows.

-- Its file stands in for a table's during such a statement.
CREATE TABLE tidemark_data.no_rows ();

-- Runs a statement that writes no row, while these tables and all below them seem empty. The statement would lock them in
-- the same way. Any index that it builds on them is built again in the background.
CREATE FUNCTION tidemark_data.run_unscanned(tops oid[], statement text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  large oid[] := ARRAY(
    WITH RECURSIVE below(member) AS (SELECT unnest(tops) UNION SELECT inhrelid FROM pg_inherits JOIN below ON inhparent = member)
    SELECT member FROM below WHERE pg_relation_size(member) > 256 * 1024);
  saved pg_class[];
  indexes oid[];
BEGIN
  IF large = '{}' THEN
    EXECUTE statement;
    RETURN;
  END IF;
  EXECUTE 'LOCK ' || (SELECT string_agg(top::regclass::text, ', ') FROM unnest(tops) top);
  saved := ARRAY(SELECT c FROM pg_class c WHERE oid = ANY (large));
  indexes := ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = ANY (large));
  UPDATE pg_class c SET (relfilenode, reltablespace) = (empty.relfilenode, empty.reltablespace)
  FROM pg_class empty WHERE c.oid = ANY (large) AND empty.oid = 'tidemark_data.no_rows'::regclass;
  EXECUTE statement;
  UPDATE pg_class c
  SET (relfilenode, reltablespace, relpages, reltuples, relallvisible) = (s.relfilenode, s.reltablespace, s.relpages, s.reltuples, s.relallvisible)
  FROM unnest(saved) s WHERE c.oid = s.oid;
  PERFORM tidemark_data.unbuild_index(index)
  FROM unnest(ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = ANY (large) AND indexrelid <> ALL (indexes))) index;
END $$;

-- Takes away an index that lacks its table's rows, and has it built again. Those of the parents are invalid until then.
CREATE FUNCTION tidemark_data.unbuild_index(index oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  holder oid := tidemark_data.table_of('pg_class', index);
  source_oid int4 := (SELECT id FROM tidemark_data.real_table WHERE relation = holder);
  above record;
BEGIN
  IF holder = index THEN
    RETURN; -- It has gone with another.
  END IF;
  FOR above IN
    UPDATE pg_index SET indisvalid = false
    WHERE indexrelid = ANY (ARRAY(SELECT relid::oid FROM pg_partition_ancestors(index))) AND indexrelid <> index RETURNING indrelid
  LOOP
    PERFORM tidemark_data.replan(above.indrelid), tidemark_data.make_due(ARRAY[above.indrelid]);
  END LOOP;
  PERFORM tidemark_data.put_off_index(source_oid, index) WHERE NOT tidemark_data.is_sources_index(index);
  PERFORM tidemark_data.unhook_index(index);
  PERFORM tidemark_data.shed_index(index, true);
  PERFORM tidemark_data.abandon_index(index, true) FROM pg_index WHERE indexrelid = index;
  INSERT INTO tidemark_data.upkeep VALUES (source_oid);
END $$;
