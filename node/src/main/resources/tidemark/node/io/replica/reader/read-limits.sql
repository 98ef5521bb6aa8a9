-- Whether none of these ReadLimits applies to a role. "exempt" has the source's roles, which are matched by name.
-- Whoever has Tidemark's rights can read the storage anyway.
CREATE FUNCTION tidemark.is_exempt(limits jsonb, reader name) RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  RETURN pg_has_role(reader, (SELECT nspowner FROM pg_namespace WHERE nspname = 'tidemark_data'), 'USAGE') OR (
    SELECT bool_and(
      EXISTS (
        SELECT FROM unnest(exempt) role
        WHERE CASE WHEN pg_has_role(reader, to_regrole(quote_ident(role))::oid, 'USAGE') THEN role = ANY (tidemark.roles_of(reader)) END)
      OR CASE kind
        WHEN 'ROW_SECURITY' THEN tidemark.bypasses_row_security(reader)
        ELSE pg_has_role(reader, 'pg_read_all_data', 'USAGE') AND 'pg_read_all_data' = ANY (tidemark.roles_of(reader)) END)
    FROM jsonb_to_recordset(limits) each(kind text, exempt text[]));
END $$;

-- For the ways to a table that has a ReadLimit which do not lead through its filter (row-filter.sql).
CREATE FUNCTION tidemark_data.exempt_from(kind text, exempt text[], name text) RETURNS boolean
  LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  IF tidemark.is_exempt(jsonb_build_array(jsonb_build_object('kind', kind, 'exempt', exempt)), current_user) THEN
    RETURN true;
  ELSIF kind = 'ROW_SECURITY' THEN
    RAISE 'permission denied for table %, which has row security on the source', name USING ERRCODE = '42501',
      DETAIL = 'Only the table''s own view applies its policies. Those of a parent, partition or child count too.',
      HINT = format(
        'Read it by its own name. If %1$I may see every row, run this on the replica: ALTER ROLE %1$I BYPASSRLS',
        current_user);
  END IF;
  RAISE 'permission denied for table %, which has grants on columns on the source', name USING ERRCODE = '42501',
    DETAIL = 'Only the table''s own view applies those grants. Those of a parent, partition or child count too.',
    HINT = format(
      'Read it by its own name. If %I may see every column, grant SELECT on the table there to a role of that name, '
      'or to one that it is a member of here.', current_user);
END $$;

-- Not truly IMMUTABLE: the planner calls it, so the refusal depends on no plan. A kept plan can be run by another role,
-- so the view also calls exempt_from() as it runs.
CREATE FUNCTION tidemark_data.exempt_from_planning(kind text, exempt text[], name text) RETURNS boolean
  LANGUAGE sql IMMUTABLE PARALLEL SAFE RETURN tidemark_data.exempt_from(kind, exempt, name);
GRANT EXECUTE ON FUNCTION tidemark.is_exempt, tidemark_data.exempt_from, tidemark_data.exempt_from_planning TO PUBLIC;
