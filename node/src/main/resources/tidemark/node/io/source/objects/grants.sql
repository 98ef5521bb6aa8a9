-- Lets {role} replicate this database. Run it there as a superuser, or as the administrator of a hosted service; it may
-- be run again.
BEGIN;
SET LOCAL search_path = pg_catalog, pg_temp;
SET LOCAL standard_conforming_strings = on;

DO {replicating};
DO {reading};

-- Reading a table can run its owner's code. So Tidemark reads as a role that has no rights, through temporary objects
-- that it never commits, and that should not fire event triggers.
DO {sandbox};

-- Only an administrator can create event triggers, or publish the tables of others. These functions
-- do that for the role. Their arguments are a name of a fixed form and a comment.
DROP SCHEMA IF EXISTS {name} CASCADE;
CREATE SCHEMA {name};

CREATE FUNCTION {name}.remove(objects_schema text) RETURNS void LANGUAGE plpgsql STRICT SECURITY DEFINER
  SET search_path = pg_catalog, pg_temp AS $delegated$
DECLARE
  removal text;
BEGIN
  IF objects_schema COLLATE "C" !~ '^tidemark_[0-9a-f]{12}_[0-9]{1,9}$' THEN
    RAISE 'that is not a name of Tidemark''s' USING ERRCODE = '42501';
  END IF;
  removal := concat(
    format('DROP SCHEMA IF EXISTS %I, %I CASCADE;', objects_schema, objects_schema || '_notes'),
    (SELECT string_agg(format('DROP PUBLICATION %I;', pubname), ' ') FROM pg_publication
     WHERE pubname ~ ('^' || objects_schema || '(_[0-9]+)?$') AND pg_has_role(pubowner, 'USAGE')));
  {silence_triggers}
  EXECUTE removal;
END $delegated$;

CREATE FUNCTION {name}.install(objects_schema text, purpose text) RETURNS void LANGUAGE plpgsql STRICT SECURITY DEFINER
  SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $delegated$
BEGIN
  IF objects_schema COLLATE "C" !~ '^tidemark_[0-9a-f]{12}_[0-9]{1,9}$' THEN
    RAISE 'that is not a name of Tidemark''s' USING ERRCODE = '42501';
  END IF;
  EXECUTE replace({installation}, '@objects_schema@', objects_schema);
  EXECUTE format('COMMENT ON SCHEMA %I IS %L', objects_schema, purpose);
  EXECUTE format('GRANT USAGE ON SCHEMA %I TO %I', objects_schema, {role_name});
  EXECUTE format('GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA %I TO %I', objects_schema, {role_name});
END $delegated$;

-- Gives an older release's installation this release's functions.
CREATE FUNCTION {name}.upgrade(objects_schema text) RETURNS void LANGUAGE plpgsql STRICT SECURITY DEFINER
  SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $delegated$
BEGIN
  IF objects_schema COLLATE "C" !~ '^tidemark_[0-9a-f]{12}_[0-9]{1,9}$' THEN
    RAISE 'that is not a name of Tidemark''s' USING ERRCODE = '42501';
  END IF;
  EXECUTE replace({upgrading}, '@objects_schema@', objects_schema);
END $delegated$;

-- For "tidemark destroy", which leaves nothing behind.
CREATE FUNCTION {name}.uninstall() RETURNS void LANGUAGE plpgsql SECURITY DEFINER
  SET search_path = pg_catalog, pg_temp AS $delegated$
BEGIN
  {silence_triggers}
  DROP SCHEMA {name} CASCADE;
  PERFORM pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true);
  {remove_cutoff}
END $delegated$;

{revoke_default_privileges}
GRANT USAGE ON SCHEMA {name} TO {role};
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA {name} TO {role};
COMMIT;
