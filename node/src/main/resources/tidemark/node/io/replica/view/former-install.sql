-- The views that schema changes have replaced; see FormerViews. No reader may use the schema.
CREATE SCHEMA tidemark_retired_views;

CREATE FUNCTION tidemark_data.set_view_aside(view text, former name, origin text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  old regclass := to_regclass(view);
BEGIN
  IF (SELECT relkind = 'v' FROM pg_class WHERE oid = old) THEN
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

CREATE FUNCTION tidemark_retired_views.missing_table(table_name text) RETURNS bool
  LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  RAISE 'table % has been dropped, or is no longer replicated', table_name USING ERRCODE = '42P01',
    DETAIL = 'A view or function that was created on the replica before that change uses the table.',
    HINT = 'Drop that view or function.';
END $$;

-- A former view keeps the privileges that it had, so a later REVOKE on its successor has to be checked for.
CREATE FUNCTION tidemark_retired_views.still_permitted(former regclass, successor regclass) RETURNS bool
  LANGUAGE plpgsql STABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  revoked regclass := (
    SELECT c.oid FROM pg_depend d JOIN pg_rewrite r ON r.oid = d.objid JOIN pg_class c ON c.oid = r.ev_class
    WHERE (d.classid, d.refclassid, d.refobjid) = ('pg_rewrite'::regclass, 'pg_class'::regclass, former)
      AND (
        has_table_privilege(relowner, former, 'SELECT') AND NOT has_table_privilege(relowner, successor, 'SELECT')
          OR has_any_column_privilege(relowner, former, 'SELECT')
            AND NOT has_any_column_privilege(relowner, successor, 'SELECT')) LIMIT 1);
BEGIN
  IF revoked IS NOT NULL THEN
    RAISE 'permission denied for view %', successor USING ERRCODE = '42501',
      DETAIL = format('The owner of view %s has lost the privilege to read it.', revoked),
      HINT = format('Drop view %s, or grant the privilege again.', revoked);
  END IF;
  RETURN true;
END $$;
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA tidemark_retired_views TO PUBLIC;
