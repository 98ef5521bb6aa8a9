-- Gives what an upgrade has created to the installation's owner, who need not be the administrator that ran it. The
-- roles that could use the installation may call its new functions too, as grants.sql would have had it.
DO $hand_over$
DECLARE
  owner oid := (SELECT nspowner FROM pg_namespace WHERE nspname = '{name}');
  schemas oid[] := ARRAY[to_regnamespace('{name}'), to_regnamespace('{name}_notes')];
  statement text;
BEGIN
  FOR statement IN
    SELECT format('ALTER ROUTINE %s OWNER TO %s', oid::regprocedure, owner::regrole) FROM pg_proc
    WHERE pronamespace = ANY (schemas) AND proowner <> owner
    UNION ALL
    SELECT format('ALTER TABLE %s OWNER TO %s', oid::regclass, owner::regrole) FROM pg_class
    WHERE relnamespace = ANY (schemas) AND relowner <> owner AND relkind IN ('r', 'v', 'm', 'S')
    UNION ALL
    SELECT format('GRANT USAGE ON SCHEMA {name} TO %1$s; GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA {name} TO %1$s', role)
    FROM unnest(current_setting('tidemark.delegates')::oid[]::regrole[]) role
  LOOP
    EXECUTE statement;
  END LOOP;
END $hand_over$;
