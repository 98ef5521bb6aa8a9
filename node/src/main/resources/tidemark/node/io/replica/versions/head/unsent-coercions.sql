-- postgres_fdw leaves implicit casts and COLLATE "default" out of the text that it sends, so a shard would divide integers
-- where the reader divides numerics. It sends nothing that is not built in. So a head's casts and its collation "default"
-- are copies of the built-in ones. Constants are still folded, and then sent.
CREATE FUNCTION tidemark.copy_coercions() RETURNS bool LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  bootstrap regrole := 10::oid; -- DROP OWNED never takes this role's objects.
  coercion record;
  copy regprocedure;
  grantee regrole;
  settings jsonb := (SELECT to_jsonb(d) FROM pg_database d WHERE datname = current_database());
BEGIN
  FOR coercion IN
    SELECT c.oid, c.castsource::regtype, c.castfunc, 'tidemark_cast_' || c.oid AS name
    FROM pg_cast c LEFT JOIN pg_proc p ON p.oid = c.castfunc
    WHERE c.oid < 16384 AND (
      -- shard-guard.sql needs its cast of a "char" to be sent.
      c.castfunc < 16384 AND p.provolatile = 'i' AND c.castsource <> '"char"'::regtype
      -- These have no function, and decide whether trailing blanks count.
      OR c.castmethod = 'b' AND c.casttarget = 'bpchar'::regtype AND c.castcontext = 'i')
  LOOP
    EXECUTE coalesce(
      regexp_replace(pg_get_functiondef(coercion.castfunc), '^[^(]*', 'CREATE FUNCTION pg_catalog.' || coercion.name),
      format('CREATE FUNCTION pg_catalog.%s(%s, int4, bool) RETURNS bpchar LANGUAGE internal IMMUTABLE STRICT PARALLEL SAFE AS %L',
        coercion.name, coercion.castsource, 'bpchar'));
    copy := ('pg_catalog.' || coercion.name)::regproc;
    EXECUTE format('ALTER FUNCTION %1$s OWNER TO %2$s; GRANT EXECUTE ON FUNCTION %1$s TO PUBLIC', copy, bootstrap);
    FOR grantee IN
      SELECT DISTINCT a.grantee FROM pg_proc, aclexplode(proacl) a WHERE oid = copy AND a.grantee NOT IN (0, bootstrap)
    LOOP
      EXECUTE format('REVOKE ALL ON FUNCTION %s FROM %s', copy, grantee);
    END LOOP;
    UPDATE pg_cast SET castfunc = copy, castmethod = 'f' WHERE oid = coercion.oid;
  END LOOP;

  IF 'pg_catalog."default"'::regcollation::oid < 16384 THEN
    EXECUTE format('CREATE COLLATION pg_catalog.tidemark_default (%s); ALTER COLLATION pg_catalog.tidemark_default OWNER TO %s',
      CASE settings ->> 'datlocprovider'
        WHEN 'c' THEN format('lc_collate = %L, lc_ctype = %L', settings ->> 'datcollate', settings ->> 'datctype')
        WHEN 'b' THEN format('provider = builtin, locale = %L', settings ->> 'datlocale')
        ELSE format('provider = icu, locale = %L', coalesce(settings ->> 'datlocale', settings ->> 'daticulocale'))
          || coalesce(', rules = ' || quote_literal(settings ->> 'daticurules'), '')
      END, bootstrap);
    -- A collation for the database's encoding is found before one for any encoding.
    UPDATE pg_collation SET collname = 'default', collencoding = (settings ->> 'encoding')::int, collversion = NULL
    WHERE oid = 'pg_catalog.tidemark_default'::regcollation;
  END IF;
  RETURN true;
END $$;
REVOKE ALL ON FUNCTION tidemark.copy_coercions FROM PUBLIC;

-- No dump has the copies, and a view keeps the casts that it was made with. But a restore makes types before functions and
-- views, and to read this default is to run the check. So it makes the copies, here and in a restore.
CREATE DOMAIN tidemark.copies_coercions AS bool CHECK (tidemark.copy_coercions());
CREATE DOMAIN tidemark.coercions_are_copied AS tidemark.copies_coercions[] DEFAULT '{t}'
