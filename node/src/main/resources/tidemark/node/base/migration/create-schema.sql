-- A script's first schema is that of the installation. Others could have taken the name of one that is new, or was dropped.
DECLARE
  owner oid := (SELECT nspowner FROM pg_namespace WHERE nspname = {name});
  installer oid := nullif(current_setting('tidemark.installer', true), '');
BEGIN
  PERFORM set_config({created}, (owner IS NULL)::text, true);
  IF owner IS NULL THEN
    EXECUTE {statement};
  ELSIF installer IS NULL THEN
    PERFORM set_config('tidemark.installer', owner::text, true);
  ELSIF NOT pg_has_role(owner, installer, 'MEMBER') AND NOT pg_has_role(owner, current_user, 'MEMBER') THEN
    RAISE 'the schema % belongs to another role; rename or drop it', {name} USING ERRCODE = '42P06';
  END IF;
END
