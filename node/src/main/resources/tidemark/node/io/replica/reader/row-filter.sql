-- The source's row security and grants on columns. The view of a table that has a ReadLimit passes each row through a
-- "filter": an SQL function that the planner inlines. So a policy runs with the reader's rights and can use an index,
-- and replacing it takes no lock. With row security the view is a security barrier.

-- The roles whose grants and policies apply to a reader. One that the source has too goes by its memberships there, and
-- any other by those here.
CREATE FUNCTION tidemark.roles_of(reader name) RETURNS text[] LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  IF reader = current_setting('role') AND EXISTS (SELECT FROM tidemark.extra_memberships WHERE (role, member) = (reader, session_user)) THEN
    RAISE insufficient_privilege USING MESSAGE = format('%I is not a member of %I on the source', session_user, reader);
  END IF;
  RETURN 'public'::text || coalesce(
    (SELECT member_of FROM tidemark.namesakes WHERE reader IN (name, stand_in)),
    ARRAY(SELECT rolname FROM pg_roles WHERE pg_has_role(reader, oid, 'USAGE') AND rolname <> 'pg_database_owner'))::text[];
END $$;

-- What the source shows a role of a table: whether all rows, whether all columns, and whether the role is in each of the
-- rule's "sets". It raises an error if that is nothing, or is not known.
CREATE FUNCTION tidemark.standing(rule jsonb, reader name) RETURNS bool[] LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
DECLARE
  known tidemark.source_roles;
  roles text[];
  all_rows bool;
  all_columns bool;
  sets bool[];
BEGIN
  IF rule ? 'viewer' AND has_schema_privilege('tidemark_data', 'USAGE')
    AND NOT (tidemark.is_exempt(rule -> 'limits', current_user) AND tidemark.is_exempt(rule -> 'limits', session_user)
      OR current_user = 'tidemark_as_superuser') THEN
    RAISE 'permission denied for table %, which has row security on the source', rule ->> 'table' USING ERRCODE = '42501',
      DETAIL = 'A member of pg_read_all_data cannot read it with the rights of a view''s owner.',
      HINT = 'Use a role that has only the source''s grants.';
  ELSIF tidemark.is_exempt(rule -> 'limits', reader) THEN
    RETURN ARRAY[true, true];
  ELSIF rule ? 'pending' THEN
    RAISE 'table % has been changed or truncated since this snapshot', rule ->> 'table' USING ERRCODE = '40001',
      HINT = 'Try again, in a new transaction.';
  END IF;
  SELECT * INTO known FROM tidemark.source_roles WHERE reader IN (name, stand_in);
  roles := tidemark.roles_of(reader);
  all_columns := (known.superuser OR rule -> 'readers' ?| roles OR 'pg_read_all_data' = ANY (roles)) IS TRUE;
  all_rows := (known.superuser OR known.bypasses_row_security OR rule -> 'unfiltered' ?| roles
    OR tidemark.bypasses_row_security(reader)) IS TRUE;
  IF NOT all_columns AND (rule -> 'column_readers' ?| roles) IS NOT TRUE THEN
    RAISE 'permission denied for table %', rule ->> 'table' USING ERRCODE = '42501',
      DETAIL = 'It, or a parent, partition or child, has row security or grants on columns on the source. '
        'So only the source''s grants count.',
      HINT = format('Grant SELECT on the source, to %I or to a role that it is a member of.', coalesce(known.name, reader));
  ELSIF NOT all_rows AND NOT current_setting('row_security')::bool THEN
    RAISE 'query would be affected by row-level security policy for table %', rule ->> 'table' USING ERRCODE = '42501';
  ELSIF NOT all_rows AND (
      NOT rule ? 'has_policies' OR current_user ^@ 'tidemark_as_' OR NOT EXISTS (SELECT FROM tidemark.source_roles)) THEN
    RAISE 'permission denied for table %, whose row security cannot be applied here', rule ->> 'table' USING ERRCODE = '42501',
      HINT = CASE WHEN current_user ^@ 'tidemark_as_' THEN 'Create the function''s owner on the replica, as an ordinary role.'
        WHEN rule ? 'viewer' THEN 'A policy that reads other tables needs a view with security_invoker.'
        ELSE '"tidemark status" and the view tidemark.not_carried give the reason.' END;
  END IF;
  RETURN ARRAY[all_rows, all_columns] || ARRAY(SELECT each ?| roles FROM jsonb_array_elements(rule -> 'sets') each);
END $$;

-- Not truly IMMUTABLE: the planner calls it, and so keeps only the reader's own policies.
CREATE FUNCTION tidemark.standing_planning(rule jsonb) RETURNS bool[] LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS $$
BEGIN
  RETURN tidemark.standing(rule, coalesce(rule ->> 'viewer', current_user));
END $$;

-- When each table's grants or policies last changed. A session need not notice that before its transaction ends.
CREATE VIEW tidemark.filter_versions AS
SELECT object AS relation, (limits -> 'version')::numeric AS version FROM tidemark_data.followed WHERE kind || '' = 'TABLE';

CREATE VIEW tidemark.carried_views AS
SELECT object, relation AS view, wanted -> 'grants' AS grants FROM tidemark_data.followed WHERE kind || '' = 'VIEW';

-- A view lends its owner's rights only by the source's grants. Nothing says through which views above it the reader has
-- come. So the source must have granted it one of them, and the replica nothing more on the way there.
CREATE FUNCTION tidemark.may_read_through(source_view int4) RETURNS bool LANGUAGE plpgsql STABLE PARALLEL SAFE
  SET enable_seqscan = off SET jit = off AS $$
DECLARE
  roles text[] := tidemark.roles_of(current_user);
BEGIN
  RETURN (
    WITH RECURSIVE granted AS NOT MATERIALIZED (
      SELECT view, "column" FROM tidemark.carried_views, jsonb_to_recordset(grants) given(role text, "column" name) WHERE role = ANY (roles)
    ), way(id) AS (
      SELECT view::oid FROM tidemark.carried_views WHERE object = source_view
      UNION
      SELECT ev_class FROM way,
        LATERAL (
          SELECT (SELECT ev_class FROM pg_rewrite WHERE oid = objid) FROM pg_depend
          WHERE (refclassid, refobjid, classid) = ('pg_class'::regclass, id, 'pg_rewrite'::regclass) OFFSET 0) above
      WHERE (SELECT true FROM granted WHERE view = id AND "column" = '' LIMIT 1) IS NULL)
    SELECT bool_or(cardinality(columns) > 0) AND bool_and(
      '' = ANY (columns) OR NOT EXISTS (
        SELECT FROM pg_attribute WHERE attrelid = id AND attname <> ALL (columns) AND has_column_privilege(id, attnum, 'SELECT')))
    FROM way, LATERAL (SELECT ARRAY(SELECT "column" FROM granted WHERE view = id) OFFSET 0) own(columns)) IS TRUE;
END $$;

CREATE FUNCTION tidemark.require_standing(rule jsonb, planned bool[]) RETURNS bool LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  IF tidemark.standing(rule, coalesce(rule ->> 'viewer', current_user)) <> planned THEN
    RAISE 'this statement was planned for other privileges on table %', rule ->> 'table'
      USING ERRCODE = '40001', HINT = 'Run DISCARD PLANS, and try again.';
  ELSIF (SELECT version FROM tidemark.filter_versions WHERE relation = (rule -> 'id')::int4) > (rule -> 'version')::numeric
    AND NOT tidemark.is_exempt(rule -> 'limits', coalesce(rule ->> 'viewer', current_user)) THEN
    RAISE 'the grants or policies of table % have just been changed', rule ->> 'table'
      USING ERRCODE = '40001', HINT = 'Try again, in a new transaction.';
  ELSIF rule ? 'serves' AND NOT tidemark.is_exempt(rule -> 'limits', current_user)
    AND NOT tidemark.may_read_through((rule -> 'serves')::int4) THEN
    RAISE 'permission denied for table %', rule ->> 'table' USING ERRCODE = '42501',
      DETAIL = 'It has row security or grants on columns on the source. So only the source''s grants count, also for its views.',
      HINT = 'Grant the view on the source, and revoke what only the replica has granted on the others of that table.';
  END IF;
  RETURN true;
END $$;
GRANT EXECUTE ON FUNCTION tidemark.roles_of, tidemark.may_read_through, tidemark.standing,
  tidemark.standing_planning, tidemark.require_standing TO PUBLIC;

-- It can hold no row. PostgreSQL plans a statement again for each role if it names a table with row security.
CREATE TABLE tidemark_data.plan_for_each_role (nothing int) PARTITION BY LIST (nothing);
ALTER TABLE tidemark_data.plan_for_each_role ENABLE ROW LEVEL SECURITY;

-- That holds for the table's owner too, whom row_security = off does not refuse.
CREATE VIEW tidemark_data.as_owner_of_plans AS TABLE tidemark_data.plan_for_each_role;

-- The statement that defines a filter. "limits" has the table's name and ReadLimits. Without "wanted" it admits only
-- the roles that are exempt from those. "viewer" is the role that it goes by, if that is not the current user.
CREATE FUNCTION tidemark_data.filter_definition(name text, shape regtype, limits jsonb, wanted jsonb, viewer name)
  RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  policies jsonb := wanted -> 'policies';
  sets jsonb;
  standing text;
  rule jsonb;
  columns text;
  condition text;
BEGIN
  -- Such a policy would have to read its tables as the viewer too.
  IF viewer IS NOT NULL AND policies @> jsonb_build_array(jsonb_build_object('reads_tables', true)) THEN
    policies := NULL;
  END IF;
  SELECT coalesce(jsonb_agg(DISTINCT roles), '[]') INTO sets FROM (
    SELECT each -> 'roles' FROM jsonb_array_elements(policies) each
    UNION ALL
    SELECT jsonb_agg(role ORDER BY role) FROM jsonb_to_recordset(wanted -> 'grants') given(role text, "column" text)
    WHERE "column" <> '' GROUP BY "column") listed(roles);
  SELECT limits || jsonb_strip_nulls(jsonb_build_object(
      'viewer', viewer, 'sets', sets, 'unfiltered', wanted -> 'unfiltered', 'has_policies', nullif(policies IS NOT NULL, false),
      'readers', jsonb_agg(role) FILTER (WHERE "column" = ''),
      'column_readers', jsonb_agg(DISTINCT role) FILTER (WHERE "column" <> '')))
  INTO rule FROM jsonb_to_recordset(wanted -> 'grants') given(role text, "column" text);
  standing := format('(tidemark.standing_planning(%L))', rule);
  WITH member(roles, test) AS (SELECT roles, format('%s[%s]', standing, 2 + n) FROM jsonb_array_elements(sets) WITH ORDINALITY each(roles, n))
  SELECT (
      SELECT string_agg(
        CASE WHEN NOT rule ? 'column_readers' OR readers @> (rule -> 'column_readers') THEN quote_ident(attname) ELSE format(
          'CASE WHEN %s[2] OR %s THEN %I ELSE tidemark_data.refuse_column(%6$s, %3$L, %5$L)::%4$s END', standing,
          coalesce((SELECT test FROM member WHERE roles = readers), 'false'), attname, format_type(atttypid, atttypmod),
          limits ->> 'table', tidemark_data.null_of(atttypid)) END,
        ', ' ORDER BY attnum)
      FROM pg_attribute,
        LATERAL (
          SELECT jsonb_agg(role ORDER BY role) FROM jsonb_to_recordset(wanted -> 'grants') given(role text, "column" name)
          WHERE "column" = attname) granted(readers)
      WHERE attrelid = (SELECT typrelid FROM pg_type WHERE oid = shape) AND NOT attisdropped), (
      SELECT concat_ws(
        ' AND ', '(' || coalesce(string_agg(format('%s AND (%s)', test, given.condition), ' OR ') FILTER (WHERE permissive), 'false') || ')',
        string_agg(format('(NOT %s OR (%s))', test, given.condition), ' AND ') FILTER (WHERE NOT permissive))
      FROM jsonb_to_recordset(policies) given(permissive bool, roles jsonb, condition text) JOIN member USING (roles))
  INTO columns, condition;
  IF wanted -> 'calls' <> '[]' THEN -- See policy-calls.sql.
    condition := format(
      'CASE WHEN tidemark_data.meets_guard_planning(%L) THEN (SELECT tidemark_data.meets_guard_planning(%1$L)) '
      'AND tidemark_data.end_policy(tidemark_data.begin_policy(), %2$s) '
      'AND tidemark_data.end_policy_planning() AND (SELECT tidemark_data.end_policy_planning()) ELSE %2$s END',
      wanted -> 'calls', condition);
  END IF;
  RETURN format(
    'CREATE OR REPLACE FUNCTION %1$s(%2$s) RETURNS SETOF %2$s LANGUAGE sql STABLE PARALLEL SAFE ROWS 1 BEGIN ATOMIC '
    'SELECT %3$s FROM (SELECT ($1).*) %4$I WHERE CASE WHEN %5$s[1] THEN true ELSE %6$s END '
    'AND (SELECT tidemark.require_standing(%7$L, %5$s) WHERE NOT EXISTS (SELECT FROM tidemark_data.as_owner_of_plans)); END; '
    'GRANT EXECUTE ON FUNCTION %1$s(%2$s) TO PUBLIC',
    name, shape, columns, coalesce((parse_ident(wanted ->> 'name'))[2], 'given'), standing, condition, rule);
END $$;

-- The planner calls it, if the query uses the column.
CREATE FUNCTION tidemark_data.refuse_column(anyelement, column_name text, table_name text) RETURNS anyelement
  LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS $$
BEGIN
  RAISE 'permission denied for column % of table %', column_name, table_name USING ERRCODE = '42501',
    HINT = 'Grant SELECT on it on the source.';
END $$;
GRANT EXECUTE ON FUNCTION tidemark_data.refuse_column TO PUBLIC;

-- Returns why the policies cannot be carried, if so. The filter then denies the roles that they apply to.
CREATE FUNCTION tidemark_data.set_filter(filter regprocedure, limits jsonb, wanted jsonb, viewer name) RETURNS text
  LANGUAGE plpgsql SET check_function_bodies = off AS $$
DECLARE
  shape regtype := (SELECT prorettype FROM pg_proc WHERE oid = filter);
BEGIN
  IF shape IS NULL THEN
    RETURN NULL;
  END IF;
  PERFORM tidemark_data.require_nothing_lacking(wanted), tidemark_data.require_harmless_literals(wanted),
    tidemark_data.require_no_catalog_reader(wanted);
  IF wanted ->> 'policy_obstacle' <> '' THEN
    RAISE '%', wanted ->> 'policy_obstacle';
  END IF;
  PERFORM tidemark_data.run_printed(tidemark_data.filter_definition(filter::regproc::text, shape, limits, wanted, viewer), wanted);
  PERFORM tidemark_data.require_sources_objects('FILTER', filter), tidemark_data.require_same_calls('FILTER', filter, wanted);
  IF EXISTS (
      SELECT FROM pg_depend JOIN pg_proc p ON (refclassid, refobjid) = (p.tableoid, p.oid)
      WHERE classid = 'pg_proc'::regclass AND objid = filter AND proparallel = 'u') THEN
    EXECUTE format('ALTER FUNCTION %s PARALLEL UNSAFE', filter);
  END IF;
  RETURN NULL;
EXCEPTION
  WHEN lock_not_available OR deadlock_detected OR disk_full THEN
    RAISE;
  WHEN OTHERS THEN
    EXECUTE tidemark_data.filter_definition(filter::regproc::text, shape, limits, wanted - 'policies', viewer);
    RETURN left(SQLERRM, 500);
END $$;

CREATE FUNCTION tidemark_data.spend_filter(filter regprocedure) RETURNS void LANGUAGE plpgsql STRICT AS $$
BEGIN
  INSERT INTO tidemark_data.spent (routine, type)
  SELECT part.* FROM pg_proc, LATERAL (VALUES (filter, NULL::regtype), (NULL, prorettype::regtype)) part WHERE oid = filter;
END $$;

-- Follows each making of a table's view, which answers from the LSN "since" on. "limits" is null if it has none. Its
-- grants and policies come when that LSN is published.
CREATE FUNCTION tidemark_data.note_view(source_oid int4, view regclass, since int8, limits jsonb) RETURNS void
  LANGUAGE plpgsql SET check_function_bodies = off AS $$
DECLARE
  tag text;
  meanwhile jsonb;
  filter regprocedure;
BEGIN
  PERFORM tidemark_data.close_placeholder(view);
  IF limits IS NOT NULL THEN
    tag := replace(gen_random_uuid()::text, '-', '') || '_' || source_oid::oid;
    EXECUTE format(
      'CREATE TYPE tidemark_data.filtered_%s AS (%s)', tag,
      (SELECT string_agg(
         format('%I %s%s', attname, format_type(atttypid, atttypmod), tidemark_data.collate_clause(attcollation)), ', ' ORDER BY attnum)
       FROM pg_attribute WHERE attrelid = view AND attnum > 0));
    EXECUTE tidemark_data.filter_definition(
      format('tidemark_data.filter_%s', tag), format('tidemark_data.filtered_%s', tag)::regtype,
      limits || jsonb_build_object('pending', true), NULL, NULL);
    filter := to_regproc(format('tidemark_data.filter_%s', tag));
    EXECUTE format(
      'CREATE OR REPLACE VIEW %s WITH (security_barrier = %s) AS SELECT _tm_filtered.* '
      'FROM (%s) _tm_row, %s(ROW(_tm_row.*)::tidemark_data.filtered_%s) _tm_filtered',
      view, (limits -> 'limits' @> jsonb_build_array(jsonb_build_object('kind', 'ROW_SECURITY')))::text,
      rtrim(pg_get_viewdef(view), ';'), filter::regproc, tag);
  END IF;
  PERFORM tidemark_data.spend_filter(routine) FROM tidemark_data.followed WHERE (object, kind) = (source_oid, 'TABLE');
  -- Until then, the readers of a table that it takes the name from have to get as far as its 40001.
  IF since > tidemark.lsn() AND NOT EXISTS (SELECT FROM tidemark_data.followed WHERE (object, kind) = (source_oid, 'TABLE')) THEN
    SELECT tidemark_data.grants_except(granted, tidemark_data.grants_on('TABLE', view)) INTO meanwhile
    FROM tidemark_data.followed WHERE kind IN ('TABLE', 'VIEW') AND wanted ->> 'name' = view::text;
    PERFORM tidemark_data.change_grants('TABLE', view, '[]', meanwhile) WHERE FOUND;
  END IF;
  INSERT INTO tidemark_data.followed AS f (object, kind, relation, routine, since, limits, due_at, granted)
  VALUES (source_oid, 'TABLE', view, filter, since, limits, since, coalesce(meanwhile, '[]'))
  ON CONFLICT (object, kind) DO UPDATE
  SET (relation, routine, since, limits, due_at, made)
    = (view, filter, excluded.since, excluded.limits, least(f.due_at, excluded.since), NULL);
  PERFORM tidemark_data.grant_view_early(source_oid, view);
END $$;

-- Whether readers still get the table's view.
CREATE FUNCTION tidemark_data.has_view(f tidemark_data.followed) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_class WHERE oid = f.relation AND relnamespace <> 'tidemark_retired_views'::regnamespace)
    AND NOT EXISTS (SELECT FROM tidemark_data.followed WHERE relation = f.relation AND wanted IS NOT NULL);
END $$;

-- Returns false if its policies need something that may yet be made.
CREATE FUNCTION tidemark_data.follow_table(f tidemark_data.followed, lsn int8, is_last_try bool) RETURNS bool
  LANGUAGE plpgsql AS $$
DECLARE
  id oid := tidemark_data.make_again(tidemark_data.present(f));
  grants jsonb := tidemark_data.grants_for(f.wanted);
  failure text;
  digest text;
BEGIN
  PERFORM tidemark_data.require_grantable(id, f.granted, grants);
  PERFORM tidemark_data.follow_grants(f, id, grants), tidemark_data.grant_formers(id);
  IF f.routine IS NOT NULL THEN
    IF f.made IS NULL THEN
      f.limits := f.limits || jsonb_build_object('id', f.object, 'version', extract(epoch FROM now()));
    END IF;
    failure := tidemark_data.set_filter(f.routine, f.limits, tidemark_data.in_agreement(f), NULL);
  END IF;
  digest := md5(concat(f.wanted, failure IS NULL));
  IF digest IS DISTINCT FROM f.made THEN
    -- These read the table as their owners do, or have to from now on.
    UPDATE tidemark_data.followed SET made = NULL, due_at = 0
    WHERE kind || '' = 'VIEW' AND object = ANY (ARRAY(
      SELECT serves FROM tidemark_data.owners_view WHERE shows = f.object
      UNION ALL
      SELECT dependent.object FROM tidemark_data.followed_users_of('VIEW', id) dependent WHERE f.routine IS NOT NULL));
  END IF;
  UPDATE tidemark_data.followed
  SET made = digest, granted = grants, limits = f.limits, rebinds = false,
    is_absent = NOT EXISTS (SELECT FROM pg_class WHERE oid = id AND relnamespace <> 'tidemark_retired_views'::regnamespace),
    problem = CASE WHEN id IS NOT NULL THEN coalesce(nullif(wanted ->> 'obstacle', ''), failure) END,
    due_at = CASE
      WHEN failure IS NOT NULL AND NOT is_last_try THEN 0
      WHEN since > lsn THEN since
      WHEN failure IS NOT NULL THEN (SELECT min(ahead.due_at) FROM tidemark_data.followed ahead WHERE ahead.due_at > lsn)
      WHEN routine IS NOT NULL THEN tidemark_data.awaited_by('FILTER', routine, lsn) END
  WHERE (object, kind) = (f.object, f.kind);
  RETURN failure IS NULL OR is_last_try;
END $$;

-- The table's definition, unless that has missed the row security which a comparison of the catalogs has found.
CREATE FUNCTION tidemark_data.in_agreement(f tidemark_data.followed) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
  RETURN CASE WHEN NOT ((f.limits -> 'own_row_security')::bool AND f.wanted -> 'unfiltered' ? 'public') THEN f.wanted END;
END $$;

-- One of the source's views reads a table with its owner's privileges and policies, and no filter can know through which
-- view it is read. So each view that it "serves" gets a copy of the view of the table that it "shows".
CREATE TABLE tidemark_data.owners_view (
  view regclass PRIMARY KEY, filter regprocedure NOT NULL UNIQUE, serves int4 NOT NULL, shows int4 NOT NULL);
CREATE INDEX ON tidemark_data.owners_view (serves);
CREATE INDEX ON tidemark_data.owners_view (shows);

CREATE FUNCTION tidemark_data.spend_owners_views(source_oid int4) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  WITH old AS (DELETE FROM tidemark_data.owners_view WHERE serves = source_oid RETURNING view, filter)
  INSERT INTO tidemark_data.spent (relation, routine)
  SELECT part.* FROM old, LATERAL (VALUES (view, NULL::regprocedure), (NULL, filter)) part;
END $$;

-- For this transaction, which exchanges them again before it ends.
CREATE FUNCTION tidemark_data.exchange_names(one oid, other oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  first record;
  second record;
BEGIN
  SELECT relname, relnamespace INTO first FROM pg_class WHERE oid = one;
  SELECT relname, relnamespace INTO second FROM pg_class WHERE oid = other;
  UPDATE pg_class SET (relname, relnamespace) = ('exchanged', 'tidemark_data'::regnamespace) WHERE oid = one;
  UPDATE pg_class SET (relname, relnamespace) = (first.relname, first.relnamespace) WHERE oid = other;
  UPDATE pg_class SET (relname, relnamespace) = (second.relname, second.relnamespace) WHERE oid = one;
END $$;

-- Gives a view that has just been defined those copies. It is defined again while they have the tables' names, so its
-- text stays as the source printed it.
CREATE FUNCTION tidemark_data.read_as_owner(source_oid int4, id oid, definition text, owner name) RETURNS void
  LANGUAGE plpgsql AS $$
DECLARE
  f tidemark_data.followed;
  name text;
  filter text;
  tables oid[];
  copies oid[];
BEGIN
  PERFORM tidemark_data.spend_owners_views(source_oid);
  FOR f IN
    SELECT limited.*
    FROM tidemark_data.used_by('VIEW', id),
      LATERAL (SELECT * FROM tidemark_data.followed WHERE relation = refobjid AND limits IS NOT NULL OFFSET 0) limited
    WHERE NOT EXISTS (
      SELECT FROM pg_class, pg_options_to_table(reloptions)
      WHERE oid = id AND CASE option_name WHEN 'security_invoker' THEN option_value::bool END)
  LOOP
    IF strpos(pg_get_viewdef(f.relation), 'not_only(') > 0
      AND EXISTS (SELECT FROM pg_rewrite WHERE ev_class = id AND ev_action::text ~ format(':relid %s ([^{}]* )?:inh false', f.relation::oid))
    THEN
      RAISE 'the replica cannot read ONLY %', f.relation; -- refuse_only() would not find the copy.
    END IF;
    name := format('tidemark_data.owners_%s_view', replace(gen_random_uuid()::text, '-', ''));
    filter := name || '_filter';
    f.limits := f.limits || jsonb_build_object('serves', source_oid);
    EXECUTE tidemark_data.filter_definition(filter, (SELECT prorettype FROM pg_proc WHERE oid = f.routine), f.limits, NULL, owner);
    PERFORM tidemark_data.set_filter(to_regproc(filter), f.limits, tidemark_data.in_agreement(f), owner);
    EXECUTE format(
      'CREATE VIEW %1$s WITH (security_barrier = %2$s) AS %3$s; SELECT tidemark.make_private(%1$L); '
      'ALTER VIEW %1$s OWNER TO %4$s; GRANT SELECT ON %1$s TO %5$I',
      name, (NOT tidemark.is_exempt(f.limits -> 'limits', owner))::text,
      replace(pg_get_viewdef(f.relation), f.routine::regproc || '(', filter || '('),
      (SELECT relowner::regrole FROM pg_class WHERE oid = f.relation), owner);
    INSERT INTO tidemark_data.owners_view VALUES (to_regclass(name), to_regproc(filter), source_oid, f.object);
    tables := tables || f.relation::oid;
    copies := copies || to_regclass(name)::oid;
  END LOOP;
  IF FOUND THEN
    PERFORM tidemark_data.exchange_names(one, other) FROM unnest(tables, copies) pair(one, other);
    PERFORM tidemark_data.run_printed(definition, wanted) FROM tidemark_data.followed WHERE (object, kind) = (source_oid, 'VIEW');
    PERFORM tidemark_data.exchange_names(one, other) FROM unnest(tables, copies) pair(one, other);
  END IF;
END $$;
