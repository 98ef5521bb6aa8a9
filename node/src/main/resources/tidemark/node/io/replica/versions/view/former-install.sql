-- The views that schema changes have replaced; see FormerViews. No reader may use the schema.
CREATE SCHEMA tidemark_retired_views;

CREATE FUNCTION tidemark_data.set_view_aside(view text, former name, origin text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  old regclass := to_regclass(view);
BEGIN
  IF (SELECT relkind = 'v' FROM pg_class WHERE oid = old) AND tidemark.has_trusted_owner(old) THEN
    INSERT INTO tidemark_data.replaced_view -- See replaced-types.sql.
    SELECT view, jsonb_object_agg(attname, atttypid) FROM pg_attribute WHERE attrelid = old AND attnum > 0
    HAVING count(*) > 0;
    EXECUTE format('ALTER VIEW %s RENAME TO %I', old, former);
    EXECUTE format('ALTER VIEW %s SET SCHEMA tidemark_retired_views', old);
    EXECUTE format('COMMENT ON VIEW %s IS %L', old, origin);
  END IF;
END $$;

-- These replace a column or a table that has been dropped, and raise an error when used. They are STABLE, so the
-- planner removes those that a query does not use.
CREATE FUNCTION tidemark_retired_views.missing_column(anyelement, table_name text, column_name text) RETURNS anyelement
  LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  RAISE 'column % of table % has been dropped, or has changed its type', column_name, table_name
    USING ERRCODE = '42703',
      DETAIL = 'A view or function that was created on the replica before that change uses the column.',
      HINT = 'Drop that view or function, and create it again.';
END $$;

CREATE FUNCTION tidemark_retired_views.missing_table(table_name text, id int4 DEFAULT 0) RETURNS bool
  LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  IF to_regclass('tidemark.quarantined') IS NOT NULL THEN -- A promotion removes it.
    IF EXISTS (SELECT FROM tidemark.quarantined WHERE relation = id) THEN
      RAISE 'table % is closed, because the replica could not create it', table_name USING ERRCODE = '40001',
        HINT = 'Try again later. "tidemark status" shows the error and what to do about it.';
    END IF;
  END IF;
  RAISE 'table % has been dropped, or is no longer replicated', table_name USING ERRCODE = '42P01',
    DETAIL = 'A view or function that was created on the replica before that change uses the table.',
    HINT = 'Drop that view or function.';
END $$;

-- A former view keeps the privileges that it had, so a later REVOKE on its successor has to be checked for. A view reads
-- it with its owner's. A function, a policy or a view with security_invoker reads it with the current user's.
-- "columns" has the successor's number for each of the former view's columns. That view passes its name, since no dump
-- of one that has its own OID as a constant could be restored.
CREATE FUNCTION tidemark_retired_views.still_permitted(former_name name, successor regclass, columns int2[]) RETURNS bool
  LANGUAGE plpgsql STABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  revoked record;
  former oid := (SELECT oid FROM pg_class WHERE (relname, relnamespace) = (former_name, 'tidemark_retired_views'::regnamespace));
BEGIN
  IF former IS NULL THEN
    RAISE 'the table has just been changed' USING ERRCODE = '40001', HINT = 'Try again, in a new transaction.';
  END IF;
  SELECT reader, pg_describe_object(d.classid, d.objid, 0) AS object INTO revoked
  FROM pg_depend d,
    coalesce(
      (SELECT pg_get_userbyid(relowner) FROM pg_rewrite r JOIN pg_class c ON c.oid = r.ev_class
       WHERE d.classid = 'pg_rewrite'::regclass AND r.oid = d.objid
         AND NOT EXISTS (
           SELECT FROM pg_options_to_table(reloptions) WHERE option_name = 'security_invoker' AND option_value::bool)),
      current_user) reader
  WHERE (d.refclassid, d.refobjid, d.deptype) = ('pg_class'::regclass, former, 'n')
    AND (
      has_table_privilege(reader, former, 'SELECT') AND NOT has_table_privilege(reader, successor, 'SELECT')
        OR has_any_column_privilege(reader, former, 'SELECT')
          AND NOT has_any_column_privilege(reader, successor, 'SELECT')
        OR EXISTS (
          SELECT FROM unnest(columns) WITH ORDINALITY numbers(after, before)
          WHERE has_column_privilege(reader, former, before::int2, 'SELECT')
            AND NOT has_column_privilege(reader, successor, after, 'SELECT')))
  LIMIT 1;
  IF FOUND THEN
    RAISE 'permission denied for view %', successor USING ERRCODE = '42501',
      DETAIL = format('%I has lost the privilege to read it, which %s needs.', revoked.reader, revoked.object),
      HINT = 'Drop that, or grant the privilege again.';
  END IF;
  RETURN true;
END $$;
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA tidemark_retired_views TO PUBLIC;
