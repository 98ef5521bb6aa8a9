-- The comparison by which a view hides row versions. PostgreSQL tests the cheapest conditions first, and ours before a
-- reader's of equal cost. So it has the lowest cost that a function can have, or a reader's own function would be shown
-- the hidden rows. That is no security barrier: a reader can still make a condition sort first. Only a superuser can give
-- that cost to the built-in comparison. A head needs none of this: its shards do the hiding, and are sent only what is
-- built in.
DO $do$ BEGIN
  EXECUTE 'CREATE FUNCTION tidemark_data.at_most(int8, int8) RETURNS boolean IMMUTABLE STRICT PARALLEL SAFE COST 1e-45 '
    || CASE
      WHEN {on_head} THEN 'RETURN $1 <= $2'
      WHEN current_setting('is_superuser')::bool THEN $$LANGUAGE internal AS 'int8le'$$
      ELSE $$LANGUAGE plpgsql AS 'BEGIN RETURN $1 OPERATOR(pg_catalog.<=) $2; END'$$ END;
END $do$;
GRANT EXECUTE ON FUNCTION tidemark_data.at_most TO PUBLIC;
