-- A cast to a domain that has lost a check would pass at an earlier cut-off, also in a query that reads no table. So while a
-- reader may be there, the domain has a guard for a check. Not on a head, which tests every value that it reads from a shard.

CREATE FUNCTION tidemark.has_same_checks(domain regtype) RETURNS bool LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  IF current_setting('tidemark.as_of', true) <> '' THEN
    PERFORM tidemark.require_labels_of(domain, tidemark.lsn());
  END IF;
  RETURN true;
END $$;
GRANT EXECUTE ON FUNCTION tidemark.has_same_checks TO PUBLIC;

-- Gives a guard to each domain that has a former check, and to no other. With false it takes all away.
CREATE FUNCTION tidemark_data.guard_domains(are_guarded bool) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  statement text;
BEGIN
  FOR statement IN
    SELECT CASE WHEN guarded IS NULL
      THEN format(
        'ALTER DOMAIN %1$s ADD CONSTRAINT _tm_guard CHECK '
        '(CASE WHEN tidemark.is_own_session() THEN true ELSE tidemark.has_same_checks(%1$L) END) NOT VALID', changed::regtype)
      ELSE format('ALTER DOMAIN %s DROP CONSTRAINT _tm_guard', guarded::regtype) END
    FROM (
      SELECT DISTINCT y.oid FROM tidemark_data.former_meaning JOIN pg_type y ON typname = name
      WHERE kind = 'CHECK' AND typtype = 'd' AND typnamespace = to_regnamespace(quote_ident(schema)) AND are_guarded
        AND pg_has_role(typowner, current_user, 'USAGE')
        AND num_nonnulls(to_regclass('tidemark_data.head'), to_regclass('tidemark.real_tables'), to_regclass('tidemark.promotion')) = 0
    ) wanted(changed)
    FULL JOIN (
      SELECT contypid FROM pg_constraint JOIN pg_type y ON y.oid = contypid
      WHERE conname = '_tm_guard' AND pg_has_role(typowner, current_user, 'USAGE')) present(guarded) ON changed = guarded
    WHERE changed IS NULL OR guarded IS NULL
  LOOP
    EXECUTE statement;
  END LOOP;
END $$;
