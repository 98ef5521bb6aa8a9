-- PostgreSQL calls these functions IMMUTABLE, though they follow the session's TimeZone, timezone_abbreviations or
-- quote_all_identifiers. postgres_fdw would send them to a shard, which has other settings. It sends none that is STABLE.
DO $$
DECLARE
  routine regprocedure;
BEGIN
  FOR routine IN
    SELECT to_regprocedure('pg_catalog.' || signature)
    FROM unnest(ARRAY[
      'age(timestamptz, timestamptz)', 'timezone(text, timestamptz)', 'timezone(text, timestamp)',
      'date_trunc(text, timestamptz, text)', 'date_add(timestamptz, interval, text)',
      'date_subtract(timestamptz, interval, text)', 'quote_ident(text)',
      -- The cast of a cidr to inet is not printed, so a shard would call their namesakes for cidr.
      'set_masklen(inet, int4)', 'abbrev(inet)']) signature
    -- From PostgreSQL 17 on, a JSON path can call time_tz().
    UNION ALL
    SELECT oid::regprocedure FROM pg_proc
    WHERE current_setting('server_version_num')::int >= 170000 AND pronamespace = 'pg_catalog'::regnamespace AND oid < 16384
      AND proname IN ('jsonb_path_exists', 'jsonb_path_exists_opr', 'jsonb_path_match', 'jsonb_path_match_opr',
        'jsonb_path_query', 'jsonb_path_query_array', 'jsonb_path_query_first')
  LOOP
    CONTINUE WHEN NOT EXISTS (SELECT FROM pg_proc WHERE oid = routine AND NOT '{volatility}' ^@ upper(provolatile::text));
    EXECUTE format('ALTER FUNCTION %s {volatility}', routine);
  END LOOP;
END $$
