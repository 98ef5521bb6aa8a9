-- Lets {role} replicate this database. Run it there as a superuser; it may be run again.
BEGIN;
SET LOCAL search_path = pg_catalog, pg_temp;
SET LOCAL standard_conforming_strings = on;

ALTER ROLE {role} REPLICATION;
DO {reading};

-- Reading a table can run its owner's code. So Tidemark reads as a role that has no rights, through temporary objects
-- that it never commits, and that should not set off event triggers.
DO {sandbox};
GRANT SET ON PARAMETER session_replication_role TO {role};

-- Only a superuser can create event triggers, or publish the tables of others. These two functions
-- do that for the role. Their arguments are a name of a fixed form and a comment.
DROP SCHEMA IF EXISTS {schema} CASCADE;
CREATE SCHEMA {schema};

CREATE FUNCTION {schema}.remove(footprint text) RETURNS void LANGUAGE plpgsql STRICT SECURITY DEFINER
  SET search_path = pg_catalog, pg_temp AS $function$
BEGIN
  IF footprint COLLATE "C" !~ '^tidemark_[0-9a-f]{12}_[0-9]{1,9}$' THEN
    RAISE 'that is not a name of Tidemark''s' USING ERRCODE = '42501';
  END IF;
  EXECUTE format('DROP SCHEMA IF EXISTS %1$I CASCADE; DROP PUBLICATION IF EXISTS %1$I', footprint);
END $function$;

CREATE FUNCTION {schema}.install(footprint text, purpose text) RETURNS void LANGUAGE plpgsql STRICT SECURITY DEFINER
  SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $function$
BEGIN
  IF footprint COLLATE "C" !~ '^tidemark_[0-9a-f]{12}_[0-9]{1,9}$' THEN
    RAISE 'that is not a name of Tidemark''s' USING ERRCODE = '42501';
  END IF;
  EXECUTE replace({installation}, '@footprint@', footprint);
  EXECUTE format('COMMENT ON SCHEMA %I IS %L', footprint, purpose);
  EXECUTE format('GRANT EXECUTE ON FUNCTION %1$I.admit, %1$I.withdraw, %1$I.secret, %1$I.announce, %1$I.report, %1$I.recopy TO %2$I',
    footprint, {role_name});
END $function$;

-- For "tidemark destroy", which leaves nothing behind.
CREATE FUNCTION {schema}.resign() RETURNS void LANGUAGE plpgsql SECURITY DEFINER
  SET search_path = pg_catalog, pg_temp AS $function$
BEGIN
  DROP SCHEMA {schema} CASCADE;
END $function$;

REVOKE ALL ON ALL FUNCTIONS IN SCHEMA {schema} FROM PUBLIC;
GRANT USAGE ON SCHEMA {schema} TO {role};
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA {schema} TO {role};
COMMIT;
