-- For a promotion; see CarriedObjects. Returns false if it has to go on in another transaction.
CREATE FUNCTION tidemark_data.withdraw_all(most int) RETURNS bool LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
  f tidemark_data.followed;
  spent int8;
BEGIN
  PERFORM tidemark_data.guard_domains(false);
  FOR f IN
    SELECT * FROM tidemark_data.followed
    WHERE made IS NOT NULL AND kind = 'TABLE' AND routine IS NOT NULL LIMIT most
  LOOP
    PERFORM tidemark_data.withdraw(f.object, f.kind);
    UPDATE tidemark_data.followed SET made = NULL WHERE (object, kind) = (f.object, f.kind);
  END LOOP;
  IF NOT FOUND THEN
    PERFORM tidemark_data.withdraw(object, kind)
    FROM (
      SELECT * FROM tidemark_data.followed
      WHERE kind NOT IN ('TABLE', 'TYPE') AND num_nonnulls(relation, routine, type) > 0
        -- Not those that the operator has vouched for.
        AND (SELECT pg_has_role(proowner, current_user, 'USAGE') FROM pg_proc WHERE oid = routine AND kind = 'ROUTINE') IS NOT TRUE
      LIMIT most) made;
  END IF;
  IF NOT FOUND THEN
    -- A type that something still uses stays, since no column can be led to another. See OwnObjects.
    PERFORM tidemark_data.withdraw(object, kind)
    FROM (
      SELECT * FROM tidemark_data.followed
      WHERE kind = 'TYPE' AND type IS NOT NULL AND NOT EXISTS (
        SELECT tidemark_data.users_of(kind, type)
        EXCEPT SELECT coalesce(s.relation::oid, s.routine::oid, s.type::oid) FROM tidemark_data.spent s)
      LIMIT most) unused;
  END IF;
  IF FOUND THEN
    RETURN false;
  END IF;
  PERFORM tidemark_data.remove_stub(s) FROM tidemark_data.stubs s;
  spent := (SELECT count(*) FROM tidemark_data.spent);
  PERFORM tidemark_data.drop_spent();
  RETURN spent = (SELECT count(*) FROM tidemark_data.spent);
END $$;

-- Takes back the grants that were carried for schemas. "lasting" has, by each schema's name, the roles that the final
-- definitions let use it. Those of them that could go on without a gap, since their readers would not retry 42501.
CREATE FUNCTION tidemark_data.withdraw_schema_grants(lasting jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  f tidemark_data.followed;
  again text;
BEGIN
  FOR f IN SELECT * FROM tidemark_data.followed WHERE made IS NOT NULL AND kind = 'SCHEMA' AND made_name <> 'public' LOOP
    SELECT string_agg(format('GRANT USAGE ON SCHEMA %I TO %I', nspname, role), '; ') INTO again
    FROM pg_namespace, aclexplode(nspacl), concat(CASE grantee WHEN 0 THEN 'public' ELSE pg_get_userbyid(grantee) END) role
    WHERE oid = tidemark_data.present(f) AND privilege_type = 'USAGE' AND lasting -> nspname::text @> to_jsonb(role);
    PERFORM tidemark_data.change_grants(f.kind, tidemark_data.present(f), f.granted, '[]');
    EXECUTE concat(again);
    UPDATE tidemark_data.followed SET made = NULL WHERE (object, kind) = (f.object, f.kind);
  END LOOP;
END $$;
