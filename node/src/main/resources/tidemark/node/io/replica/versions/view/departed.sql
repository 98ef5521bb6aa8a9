-- What parents.sql needs on a copy, and how that keeps and reads the partitions that have left.

-- The first change that the views do not show yet, of one relation or, for null, of any.
CREATE FUNCTION tidemark_data.first_unshown(id int4) RETURNS int8 LANGUAGE plpgsql AS $$
BEGIN
  RETURN (SELECT min(lsn) FROM tidemark_data.catalog WHERE NOT shown AND (id IS NULL OR id = ANY (touched)));
END $$;

-- The storage of tables that were dropped at an LSN. It stays in place until it is swept: readers of a parent may have
-- it locked, and a schema of its own would reset every plan of every session. The script moves it to one, if it has to.
CREATE TABLE tidemark_data.retiring (relation int4 NOT NULL, versions regclass NOT NULL, lsn int8 NOT NULL, script text NOT NULL);

CREATE FUNCTION tidemark_data.finish_retiring(id int4) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  due tidemark_data.retiring;
BEGIN
  FOR due IN DELETE FROM tidemark_data.retiring WHERE relation = id RETURNING * LOOP
    -- A sync may have given its names to other storage.
    IF due.versions::text ^@ 'tidemark_data.' THEN
      EXECUTE due.script;
    END IF;
  END LOOP;
END $$;

-- The versions of a member that has left. No view depends on its storage, which can be altered or dropped at any time. So
-- this goes by the latest catalogs, which the reader's snapshot may not see.
CREATE FUNCTION tidemark_data.departed_rows(parent text, storage jsonb) RETURNS SETOF record
  LANGUAGE plpgsql STABLE PARALLEL SAFE SECURITY DEFINER ROWS 1 COST 1 AS $$
DECLARE
  versions regclass := (storage ->> 'versions')::oid;
  name text := versions;
  columns text[] := tidemark_data.departed_columns(storage);
BEGIN
  IF columns IS NOT NULL THEN
    RETURN QUERY EXECUTE format('SELECT %s FROM %s', array_to_string(columns, ', '), name);
  END IF;
  -- Only now has it the lock.
  IF (columns = tidemark_data.departed_columns(storage)) IS NOT TRUE THEN
    PERFORM tidemark.readable(parent, 9223372036854775806);
  END IF;
END $$;
GRANT EXECUTE ON FUNCTION tidemark_data.departed_rows TO PUBLIC;

-- Their qualified names. Null if one is gone or retyped, or the rows have been rewritten, or have got row security.
-- Storage that is no longer a table's keeps no tags' ranges for a cut-off.
CREATE FUNCTION tidemark_data.departed_columns(storage jsonb) RETURNS text[] LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
DECLARE
  id oid := storage ->> 'versions';
BEGIN
  IF EXISTS (SELECT FROM jsonb_each_text(storage -> 'files') WHERE pg_relation_filenode(key::oid) IS DISTINCT FROM value::oid)
    OR id::regclass::text !~ '^"?tidemark_(data|retired_\w+)"?[.]"?versions_' OR tidemark.has_trusted_owner(id) IS NOT TRUE
    OR EXISTS (SELECT FROM pg_policy WHERE polrelid = id)
    OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = id AND storage -> 'types' ->> attnum::text <> concat(atttypid, ' ', atttypmod))
    OR current_setting('tidemark.as_of', true) <> '' AND (
      id::regclass::text ~ '^"?tidemark_retired' OR id IN (SELECT versions FROM tidemark_data.retiring)) THEN
    RETURN NULL;
  END IF;
  RETURN (
    SELECT array_agg(identity ORDER BY place)
    FROM jsonb_array_elements(storage -> 'columns') WITH ORDINALITY each(number, place),
      pg_identify_object('pg_class'::regclass, id, number::int4)
    HAVING bool_and(has_column_privilege(id, number::int2, 'SELECT') IS NOT NULL));
END $$;
