-- The tables' views that have been given to a superuser, while Tidemark's role is none. It can neither alter those nor
-- revoke anything on them. But the owner of their schema may drop them, unless something is built on them.
CREATE FUNCTION tidemark_data.may_make_again(view oid) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  RETURN NOT current_setting('is_superuser')::bool AND EXISTS (
    SELECT FROM pg_class c JOIN pg_roles r ON r.oid = relowner JOIN pg_namespace n ON n.oid = relnamespace
    WHERE c.oid = view AND CASE WHEN rolsuper AND NOT pg_has_role(relowner, 'USAGE') AND pg_has_role(nspowner, 'USAGE')
      THEN NOT EXISTS (SELECT FROM tidemark_data.users_of('VIEW', view)) END);
END $$;

-- Makes such a view again, with its privileges. Returns the OID that it has now.
CREATE FUNCTION tidemark_data.make_again(view oid) RETURNS oid LANGUAGE plpgsql AS $$
DECLARE
  old record;
  privileges text;
BEGIN
  IF NOT tidemark_data.may_make_again(view) THEN
    RETURN view;
  END IF;
  PERFORM FROM tidemark_data.followed WHERE relation = view FOR UPDATE;
  IF NOT FOUND THEN
    RAISE 'another session has just made the view again' USING ERRCODE = '55P03';
  END IF;
  SELECT nspname, format('%I.%I', nspname, relname) AS name, relowner, relacl, reloptions INTO old
  FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = view;
  SELECT string_agg(
    format(
      'GRANT %s%s ON %s TO %s%s', privilege_type, ' (' || quote_ident(attname) || ')', old.name,
      CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END, CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END),
    ';')
  INTO privileges
  FROM (SELECT NULL, old.relacl UNION ALL SELECT attname, attacl FROM pg_attribute WHERE attrelid = view) lists(attname, list), aclexplode(list)
  WHERE grantee <> old.relowner;
  PERFORM tidemark_data.in_same_schema(old.nspname, format(
    'DROP VIEW %1$s; CREATE VIEW %1$s %2$s AS %3$s SELECT tidemark.make_private(%1$L); COMMENT ON VIEW %1$s IS %4$L; %5$s',
    old.name, 'WITH (' || array_to_string(old.reloptions, ', ') || ')', pg_get_viewdef(view), obj_description(view, 'pg_class'), privileges));
  IF EXISTS (SELECT FROM pg_class WHERE oid = view) THEN
    RAISE 'the name % was another view''s for a moment', old.name USING ERRCODE = '55P03';
  END IF;
  UPDATE tidemark_data.followed SET relation = old.name::regclass WHERE relation = view;
  RETURN old.name::regclass;
END $$;

CREATE FUNCTION tidemark_data.refuse_given_view(view regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'the view % belongs to another role on the replica; run there: ALTER VIEW % OWNER TO %', view, view, quote_ident(current_user)
    USING ERRCODE = '57000';
END $$;

-- No LSN may be published without its revocations, nor without the policies that a failed GRANT would take along.
CREATE FUNCTION tidemark_data.require_grantable(view oid, old jsonb, new jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  present jsonb;
  lost jsonb;
BEGIN
  IF (SELECT pg_has_role(relowner, 'USAGE') FROM pg_class WHERE oid = view) IS NOT FALSE THEN
    RETURN;
  END IF;
  present := tidemark_data.grants_on('TABLE', view);
  lost := tidemark_data.grants_except(old, new);
  IF tidemark_data.grants_except(new, present) <> '[]' OR NOT tidemark_data.grants_except(lost, present) @> lost THEN
    PERFORM tidemark_data.refuse_given_view(view);
  END IF;
END $$;
