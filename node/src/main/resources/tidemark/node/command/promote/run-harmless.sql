-- How a step does without the sandbox of run_as(), which takes twenty DDL commands (see HarmlessText).

-- Returns whether the schema keeps its name until the commit, as far as less privileged roles are concerned.
CREATE FUNCTION tidemark.hold_schema(called name) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  PERFORM FROM pg_namespace WHERE nspname = called AND pg_has_role(
    CASE nspowner WHEN 'pg_database_owner'::regrole THEN (SELECT datdba FROM pg_database WHERE datname = current_database())
      ELSE nspowner END, current_user, 'USAGE');
  IF NOT FOUND AND current_setting('is_superuser')::bool THEN
    PERFORM FROM pg_namespace WHERE nspname = called FOR SHARE;
  END IF;
  RETURN FOUND;
END $$;

-- Returns whether this is a table whose columns, constraints, indexes, statistics and partition keys use only enums and
-- what is built in, and whose children are among these. If so, all that holds until the commit.
CREATE FUNCTION tidemark.hold_without_code(called text, children text[]) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
  t record;
BEGIN
  IF NOT tidemark.hold_schema((parse_ident(called))[1]) THEN
    RETURN false;
  ELSIF has_table_privilege(to_regclass(called), 'DELETE') IS NOT TRUE THEN
    RETURN false; -- The lock needs it.
  END IF;
  EXECUTE format('LOCK TABLE ONLY %s IN SHARE UPDATE EXCLUSIVE MODE', called);
  SELECT oid, relkind, relispartition, relhassubclass, relforcerowsecurity INTO t FROM pg_class WHERE oid = called::regclass;
  IF t.relkind NOT IN ('r', 'p') OR t.relforcerowsecurity AND NOT current_setting('is_superuser')::bool THEN
    RETURN false;
  END IF;
  IF t.relkind = 'p' OR t.relispartition OR t.relhassubclass THEN
    PERFORM FROM pg_partitioned_table WHERE partexprs IS NOT NULL AND pg_partition_root(partrelid) = pg_partition_root(t.oid)
    UNION ALL SELECT FROM pg_inherits
    WHERE inhparent = t.oid AND children IS NOT NULL AND inhrelid NOT IN (SELECT to_regclass(unnest(children)) EXCEPT SELECT NULL);
    IF FOUND THEN
      RETURN false;
    END IF;
  END IF;
  PERFORM FROM (
      SELECT 'pg_class'::regclass::oid, t.oid
      UNION ALL SELECT classid, objid FROM pg_depend
      WHERE refclassid = 'pg_class'::regclass AND refobjid = t.oid AND CASE classid
        WHEN 'pg_attrdef'::regclass THEN deptype = 'i' -- Of a generated column. No default is evaluated.
        WHEN 'pg_constraint'::regclass THEN deptype <> 'n'
        ELSE classid IN ('pg_class'::regclass, 'pg_statistic_ext'::regclass) END) part(catalog, id),
    LATERAL (SELECT refclassid, refobjid FROM pg_depend WHERE classid = catalog AND objid = id OFFSET 0) used
  WHERE CASE refclassid
    WHEN 'pg_type'::regclass THEN (SELECT typtype <> 'e' FROM pg_type WHERE oid = refobjid)
    ELSE refclassid <> ALL ('{pg_class, pg_namespace, pg_constraint, pg_collation}'::regclass[]) END;
  RETURN NOT FOUND;
END $$;

-- Like run_as(), for a statement that has no user's code itself. Unless its tables have some, we run it ourselves.
-- "creates" is the new view or routine, as ALTER names it. It is given to the role before anyone can see it.
CREATE FUNCTION tidemark.run_harmless(
      role name, object text, statement text, tables text[], code bool DEFAULT false, referenced text DEFAULT NULL,
      creates text DEFAULT NULL)
    RETURNS void
  LANGUAGE plpgsql AS $$
DECLARE
  is_safe bool := true;
  called text;
BEGIN
  FOREACH called IN ARRAY array_remove(tables || referenced, NULL) LOOP
    -- Attaching a partition leaves the others alone.
    is_safe := tidemark.hold_without_code(
      called, CASE WHEN statement !~ '^(SELECT|ALTER \w+ ("[^"]*"|[^" ])+ ATTACH) ' THEN tables END);
    EXIT WHEN NOT is_safe;
  END LOOP;
  IF is_safe AND strpos(statement, ' VALIDATE CONSTRAINT ') > 0 THEN
    -- Only for the foreign key that it is meant for. A check can run any query through a built-in function.
    is_safe := NOT EXISTS (
      SELECT FROM pg_constraint WHERE conrelid = object::regclass AND NOT convalidated
        AND strpos(statement, replace(conname, '"', '""')) > 0 AND confrelid IS DISTINCT FROM to_regclass(referenced));
  ELSIF creates IS NOT NULL THEN
    -- It gets none of our default privileges, replaces nothing, and uses no schema that the role could not.
    is_safe := current_setting('is_superuser')::bool AND tidemark.unassumable_owners() IS NULL
      AND tidemark.hold_schema((parse_ident(object))[1]);
    is_safe := is_safe AND NOT EXISTS (
      SELECT FROM pg_default_acl WHERE pg_get_userbyid(defaclrole) = current_user
        AND defaclobjtype = CASE WHEN creates ^@ 'VIEW' THEN 'r' ELSE 'f' END::"char");
    IF creates ^@ 'VIEW' THEN
      is_safe := is_safe AND NOT EXISTS (
        SELECT FROM pg_namespace WHERE strpos(statement, quote_ident(nspname) || '.') > 0
          AND nspname <> (parse_ident(object))[1] AND NOT has_schema_privilege(role, oid, 'USAGE'));
    ELSIF is_safe THEN
      is_safe := to_regprocedure(substr(creates, length('ROUTINE ') + 1)) IS NULL;
    END IF;
  END IF;

  IF NOT is_safe THEN
    PERFORM tidemark.run_as(role, object, statement, tables, code, referenced);
  ELSIF creates IS NULL THEN
    EXECUTE statement;
  ELSE
    EXECUTE format('%s; ALTER %s OWNER TO %I', regexp_replace(statement, '^CREATE OR REPLACE', 'CREATE'), creates, role);
  END IF;
END $$;
