-- What parents.sql needs on a head, and how that keeps and reads the partitions that have left.

-- A head changes its views together with its tables.
CREATE FUNCTION tidemark_data.first_unshown(id int4) RETURNS int8 LANGUAGE sql RETURN NULL::int8;

-- Frees the names of a dropped table's foreign tables, which readers of its parent may have locked. They go after those.
CREATE FUNCTION tidemark_data.spend_table(versions regclass) RETURNS void LANGUAGE plpgsql STRICT AS $$
BEGIN
  PERFORM tidemark_data.move_aside('VIEW', part)
  FROM (SELECT versions::oid UNION ALL SELECT inhrelid FROM pg_inherits WHERE inhparent = versions) parts(part);
  INSERT INTO tidemark_data.spent (relation) VALUES (versions);
END $$;

-- Not truly IMMUTABLE: the planner calls these two. This one leaves out the members that have left by the reader's LSN.
CREATE FUNCTION tidemark_data.lsn_planning() RETURNS int8 LANGUAGE sql IMMUTABLE RETURN tidemark.lsn();

-- Each of the tables has come to the parent, or "has_left" it, at its LSN. Returns the lowest LSN that the plan is right for.
-- Below such an LSN a shard may lack the table's view, as it has dropped it, or is a copy that the head no longer reads.
-- PostgreSQL's own error for that is one that no client retries.
CREATE FUNCTION tidemark_data.members_planning(parent text, tables text[], lsns int8[], has_left bool[]) RETURNS int8
  LANGUAGE plpgsql IMMUTABLE SECURITY DEFINER AS $$
DECLARE
  seen int8 := tidemark.lsn();
  callers text;
  lowest int8 := 0;
BEGIN
  FOR i IN 1..cardinality(tables) LOOP
    IF seen >= lsns[i] THEN
      lowest := greatest(lowest, CASE WHEN has_left[i] THEN lsns[i] END);
      CONTINUE;
    END IF;
    PERFORM tidemark.guard();
    GET DIAGNOSTICS callers = PG_CONTEXT;
    BEGIN
      -- fan_out() reads the present members. And this function lends its rights for no other table.
      IF strpos(callers, 'fanned_out(') > 0 OR (tables[i] COLLATE "C" ~ '^tidemark_data[.](versions|departed)[a-z0-9_]+$') IS NOT TRUE THEN
        RAISE undefined_table;
      END IF;
      EXECUTE format('SELECT FROM %s LIMIT 0', tables[i]);
    EXCEPTION WHEN undefined_table THEN
      PERFORM tidemark.readable(parent, lsns[i]);
    END;
  END LOOP;
  RETURN lowest;
END $$;
GRANT EXECUTE ON FUNCTION tidemark_data.lsn_planning, tidemark_data.members_planning TO PUBLIC;
