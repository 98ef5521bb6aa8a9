-- enum_first(), enum_last() and enum_range() give today's labels, also in a query that reads no table and so passes no guard.
-- PostgreSQL calls a built-in function by its OID, whatever pg_proc says. But the planner inlines one that pg_proc calls SQL,
-- and does not inline it again within itself. So each becomes a call of itself on a checked argument. That has to be so from
-- the start, since no plan is made again when a built-in function changes. A promotion undoes it (remove-objects.sql).

-- Refuses an enum that had other labels at the LSN.
CREATE FUNCTION tidemark.require_labels_of(enum regtype, lsn int8) RETURNS void
  LANGUAGE plpgsql STABLE PARALLEL SAFE SECURITY DEFINER AS $$
BEGIN
  PERFORM tidemark.refuse_new_definition('type ' || changed)
  FROM tidemark_data.types_with_other_values(lsn) changed, pg_type t JOIN pg_namespace n ON n.oid = typnamespace
  WHERE t.oid = enum AND parse_ident(changed) = ARRAY[nspname, typname]::text[];
END $$;

-- Returns its argument.
CREATE FUNCTION tidemark.with_same_labels(anyenum) RETURNS anyenum LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  IF current_setting('tidemark.as_of', true) <> '' THEN
    PERFORM tidemark.require_labels_of(pg_typeof($1), tidemark.lsn());
  END IF;
  RETURN $1;
END $$;
GRANT EXECUTE ON FUNCTION tidemark.require_labels_of, tidemark.with_same_labels TO PUBLIC;

-- No dump has built-in functions, and Tidemark's role may become a superuser later. So this is not only for the installation.
CREATE FUNCTION tidemark_data.guard_enum_functions() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  statement text;
BEGIN
  FOR statement IN
    SELECT format(
      'CREATE OR REPLACE FUNCTION pg_catalog.%s RETURNS %s LANGUAGE sql STABLE PARALLEL SAFE COST 1 AS %L', oid::regprocedure,
      prorettype::regtype,
      format('SELECT pg_catalog.%s(tidemark.with_same_labels($1)%s)', proname, CASE pronargs WHEN 2 THEN ', $2' END))
    FROM pg_proc
    WHERE proname IN ('enum_first', 'enum_last', 'enum_range') AND oid < 16384 AND prosrc ^@ 'enum_'
      AND current_setting('is_superuser')::bool AND to_regclass('tidemark.real_tables') IS NULL -- Those have no cut-offs.
  LOOP
    EXECUTE statement;
  END LOOP;
END $$;
