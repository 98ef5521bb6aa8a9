-- Begins to copy the closed relation $1 again under the token $2, and describes it afresh for that.
#variable_conflict use_column
DECLARE
  _leaving oid[] := ARRAY(
    WITH RECURSIVE below(oid) AS (
      SELECT inhrelid FROM pg_inherits WHERE inhdetachpending AND $1 = ANY (inhparent || {name}.ancestors(inhparent))
      UNION SELECT inhrelid FROM below JOIN pg_inherits ON inhparent = oid)
    TABLE below);
  _locked oid[] := ARRAY(SELECT oid FROM pg_class WHERE oid = ANY ($1 || {name}.ancestors($1) || _leaving) AND relkind IN ('r', 'p'));
  _each oid;
  _refusal record;
BEGIN
  FOREACH _each IN ARRAY _locked LOOP
    EXECUTE format('LOCK ONLY %s IN ACCESS SHARE MODE', _each::regclass);
  END LOOP;
  SELECT * INTO _refusal FROM ({refusals}) refused
  WHERE oid = $1 OR $1 = ANY ({name}.ancestors(oid)) AND oid NOT IN (SELECT t.oid FROM ({tables}) t);
  IF FOUND THEN
    RAISE '% cannot be replicated as it is. % %.', _refusal.oid::regclass, _refusal.detail, _refusal.fix;
  END IF;
  IF $1 IN (SELECT t.oid FROM ({tables}) t) AND NOT has_table_privilege(session_user, $1, 'SELECT') THEN
    PERFORM set_config({name}.notes(), 'busy', true);
    EXECUTE format('GRANT USAGE ON SCHEMA %1$s TO %3$I; GRANT SELECT ON %2$s TO %3$I',
      (SELECT relnamespace::regnamespace FROM pg_class WHERE oid = $1), $1::regclass, session_user);
  END IF;
  RETURN {name}.report('the copying of a table', $1 || _locked, '{}', '', json_build_object($1::int4, $2));
END
