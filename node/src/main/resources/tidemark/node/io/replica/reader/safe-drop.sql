-- The only CASCADE that Tidemark runs on a replica. It refuses to drop a user's table, column, view or function (see
-- SafeDrop).

-- Whether only a role with Tidemark's rights can have made this relation. Null if the snapshot does not have it.
-- Any role with CREATEROLE can make one named tidemark_views, but only a superuser can give it this setting.
CREATE FUNCTION tidemark.has_trusted_owner(relation oid) RETURNS bool
  LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (
    SELECT relowner IN (SELECT setrole FROM pg_db_role_setting WHERE 'tidemark.owns_views=on' = ANY (setconfig))
      OR pg_has_role(relowner, (SELECT nspowner FROM pg_namespace WHERE nspname = 'tidemark'), 'USAGE')
    FROM pg_class WHERE oid = relation);
END $$;

-- Whether Tidemark made this view for a replicated table. Such a view lives in one of the users' schemas. Anyone's view
-- can call the guard, so the owner counts too.
CREATE FUNCTION tidemark.is_replicated_view(view oid) RETURNS bool
  LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM pg_class c JOIN pg_rewrite r ON ev_class = c.oid
    JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = r.oid
    WHERE c.oid = view AND relkind = 'v' AND refclassid = 'pg_proc'::regclass
      AND refobjid IN (to_regproc('tidemark.guard'), to_regproc('tidemark_data.refusal'))
      AND tidemark.has_trusted_owner(view));
END $$;

-- All that would be dropped or altered along with an object, or with one column of a table and its children.
CREATE FUNCTION tidemark.cascades_to(kind text, target text, column_name name) RETURNS TABLE (catalog oid, object oid)
  LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
#variable_conflict use_column
DECLARE
  root_catalog regclass := CASE kind
    WHEN 'SCHEMA' THEN 'pg_namespace' WHEN 'FUNCTION' THEN 'pg_proc' WHEN 'PROCEDURE' THEN 'pg_proc' ELSE 'pg_class' END;
  root oid := CASE kind
    WHEN 'SCHEMA' THEN to_regnamespace(target)::oid
    WHEN 'FUNCTION' THEN to_regproc(target)::oid
    WHEN 'PROCEDURE' THEN to_regproc(target)::oid
    ELSE to_regclass(target)::oid END;
  -- Only in these are columns told apart. Any other relation that loses a column counts as lost, since its row type
  -- changes.
  family oid[] := CASE
    WHEN column_name IS NOT NULL THEN root || ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = root) END;
BEGIN
  RETURN QUERY WITH RECURSIVE dropped(catalog, object, part) AS (
    SELECT root_catalog::oid, root, 0 WHERE root IS NOT NULL AND family IS NULL
    UNION ALL
    SELECT root_catalog, attrelid, attnum FROM pg_attribute WHERE attrelid = ANY (family) AND attname = column_name
    UNION
    SELECT classid, objid, CASE WHEN objid = ANY (family) THEN objsubid ELSE 0 END
    FROM dropped,
      LATERAL (
        SELECT classid, objid, objsubid FROM pg_depend
        WHERE refclassid = catalog AND refobjid = object AND part IN (0, refobjsubid)
        UNION ALL
        -- An internal part stands for its whole: a composite's relation for the type, a rule for its view.
        SELECT refclassid, refobjid, refobjsubid FROM pg_depend
        WHERE classid = catalog AND objid = object AND part IN (0, objsubid) AND deptype = 'i' OFFSET 0) next)
  SELECT catalog, object FROM dropped
  UNION
  -- The table that would lose a default, a constraint, an index, a trigger or a policy.
  SELECT refclassid, refobjid
  FROM dropped,
    LATERAL (
      SELECT refclassid, refobjid FROM pg_depend WHERE classid = catalog AND objid = object AND deptype = 'a'
      OFFSET 0) whole;
END $$;

-- Returns one of the users' own tables, views or functions among those, or NULL. A type that none of them uses does not
-- count. The rows of closed tables that a promotion has exposed do.
CREATE FUNCTION tidemark.users_dependent(kind text, target text, column_name name DEFAULT NULL) RETURNS text
  LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
BEGIN
  RETURN (
    SELECT min(pg_describe_object(catalog, object, 0)) FROM tidemark.cascades_to(kind, target, column_name)
    WHERE CASE catalog
      WHEN 'pg_class'::regclass THEN (
        SELECT relnamespace FROM pg_class
        WHERE oid = object AND relkind NOT IN ('i', 'I', 't', 'c')
          AND (relkind <> 'v' OR NOT tidemark.is_replicated_view(oid)))
      WHEN 'pg_proc'::regclass THEN (SELECT pronamespace FROM pg_proc WHERE oid = object) END::regnamespace::text
      !~ '^tidemark(_data|_portions|_retired_(?!tables).*)?$');
END $$;

CREATE FUNCTION tidemark.exclusively_locked() RETURNS SETOF oid LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  SELECT coalesce(relation, objid) FROM pg_locks
  WHERE pid = pg_backend_pid() AND (locktype = 'relation' OR locktype = 'object' AND classid = 'pg_proc'::regclass)
    AND mode = 'AccessExclusiveLock'
$$;

-- Drops the object, if it exists, with those of Tidemark's that depend on it.
CREATE FUNCTION tidemark.safe_drop(kind text, target text, column_name name DEFAULT NULL) RETURNS void
  LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  foreseen oid[] := ARRAY(
    SELECT tidemark.exclusively_locked() UNION SELECT object FROM tidemark.cascades_to(kind, target, column_name));
  unforeseen oid[];
  dependent text;
BEGIN
  LOOP
    dependent := tidemark.users_dependent(kind, target, column_name);
    IF dependent IS NOT NULL THEN
      RAISE '% depends on %', dependent, concat_ws('.', target, column_name)
        USING ERRCODE = '2BP01',
          DETAIL = 'Tidemark has to remove the latter, and drops no table, view or function that a user has made.',
          HINT = format('Drop or change %s.', dependent);
    END IF;
    BEGIN
      EXECUTE CASE WHEN column_name IS NULL THEN format('DROP %s IF EXISTS %s', kind, target)
                   ELSE format('ALTER TABLE %s DROP %I', target, column_name) END || ' CASCADE';
      -- While the drop waited for a lock, a user may have committed a new dependent. The lock that the drop took on it
      -- reveals that.
      unforeseen := ARRAY(SELECT tidemark.exclusively_locked() EXCEPT SELECT unnest(foreseen));
      EXIT WHEN unforeseen = '{}';
      RAISE SQLSTATE 'TM0D1';
    EXCEPTION WHEN SQLSTATE 'TM0D1' THEN
      foreseen := foreseen || unforeseen;
    END;
  END LOOP;
END $$;
