-- Part of the event trigger on sql_drop. A table that was made without an event, as under EXPLAIN ANALYZE, leaves nothing
-- in the catalogs once it is dropped. So this names each dropped table that was in none of our publications, and leaves a
-- trace that capture's look does see.
DECLARE
  tables json;
  trace regclass;
BEGIN
  WITH dropped AS (SELECT * FROM pg_event_trigger_dropped_objects() WHERE NOT is_temporary)
  SELECT json_agg(
      json_build_object(
        'id', objid::int4, 'schema', schema_name, 'name', object_name,
        'schema_id', coalesce(
          (SELECT objid FROM dropped s WHERE object_type = 'schema' AND s.object_name = t.schema_name),
          (SELECT oid FROM pg_namespace WHERE nspname = schema_name::name LIMIT 1))::int4))
  INTO tables
  FROM dropped t
  WHERE object_type = 'table' AND (original OR normal)
    AND address_names::text NOT IN (
      SELECT address_names::text FROM dropped
      WHERE object_type = 'publication relation' AND address_args[1]::name = ANY ({publication_names}));
  IF tables IS NULL THEN
    RETURN;
  END IF;
  BEGIN
    SET LOCAL lock_timeout = '1ms';
    trace := to_regclass('{name}_notes.unpublished_drop');
    -- Once the notes' schema has been dropped, others can make one of its name.
    PERFORM setval(trace, (pg_current_wal_insert_lsn() - '0/0')::int8)
    FROM pg_class WHERE oid = trace AND pg_has_role(relowner, current_user, 'MEMBER');
    SET LOCAL lock_timeout = '200ms';
  EXCEPTION WHEN OTHERS THEN
    NULL; -- The user's command must not fail for that.
  END;
  PERFORM {name}.announce('UnpublishedDrops', json_build_object('tables', tables));
END
