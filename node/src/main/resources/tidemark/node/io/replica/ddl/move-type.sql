-- Moves a type to another schema. A range leaves its multirange and their constructors behind unless they are named.
-- The constructors belong to the bootstrap superuser, whoever made the type, so any other role has to leave them.
DECLARE
  moved regtype := to_regtype({type});
  multirange regtype := (SELECT rngmultitypid FROM pg_range WHERE rngtypid = moved);
  constructor regprocedure;
BEGIN
  IF moved IS NULL THEN
    RETURN;
  END IF;
  FOR constructor IN SELECT objid FROM pg_depend WHERE classid = 'pg_proc'::regclass AND deptype = 'i'
                     AND refclassid = 'pg_type'::regclass AND refobjid IN (moved, multirange)
                     AND pg_has_role((SELECT proowner FROM pg_proc WHERE oid = objid), 'USAGE') LOOP
    EXECUTE format('ALTER FUNCTION %s SET SCHEMA %s', constructor, {schema});
  END LOOP;
  IF multirange IS NOT NULL THEN
    EXECUTE format('ALTER TYPE %s SET SCHEMA %s', multirange, {schema});
  END IF;
  EXECUTE format('ALTER TYPE %s SET SCHEMA %s', moved, {schema});
END
