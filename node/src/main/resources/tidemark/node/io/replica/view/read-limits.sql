-- Called in the view of a table that has a ReadLimit. "exempt" has the source's roles, which are matched by name.
-- Whoever has Tidemark's rights can read the storage anyway.
CREATE FUNCTION tidemark_data.exempt_from(kind text, exempt text[], name text) RETURNS boolean
  LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  IF pg_has_role((SELECT nspowner FROM pg_namespace WHERE nspname = 'tidemark_data'), 'USAGE')
    OR EXISTS (SELECT FROM pg_roles WHERE rolname = ANY (exempt::name[]) AND pg_has_role(oid, 'USAGE'))
    OR (CASE kind
      WHEN 'ROW_SECURITY' THEN (SELECT rolbypassrls FROM pg_roles WHERE rolname = current_user)
      ELSE pg_has_role('pg_read_all_data', 'USAGE') END) THEN
    RETURN true;
  ELSIF kind = 'ROW_SECURITY' THEN
    RAISE 'permission denied for table %, which has row security on the source', name USING ERRCODE = '42501',
      DETAIL = 'The replica has no policies, and would show every row. Those of a parent, partition or child count too.',
      HINT = format(
        'Read it on the source. If %1$I may see every row, run this on the replica: ALTER ROLE %1$I BYPASSRLS',
        current_user);
  END IF;
  RAISE 'permission denied for table %, which has grants on columns on the source', name USING ERRCODE = '42501',
    DETAIL = 'The replica lacks those grants, and would show every column. Those of a parent, partition or child count too.',
    HINT = format(
      'Read it on the source. If %I may see every column, grant SELECT on the table there to a role of that name, '
      'or to one that it is a member of here.', current_user);
END $$;

-- Not truly IMMUTABLE: the planner calls it, so the refusal depends on no plan. A kept plan can be run by another role,
-- so the view also calls exempt_from() as it runs.
CREATE FUNCTION tidemark_data.exempt_from_planning(kind text, exempt text[], name text) RETURNS boolean
  LANGUAGE sql IMMUTABLE PARALLEL SAFE RETURN tidemark_data.exempt_from(kind, exempt, name);
GRANT EXECUTE ON FUNCTION tidemark_data.exempt_from, tidemark_data.exempt_from_planning TO PUBLIC;
