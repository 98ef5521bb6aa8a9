-- Which type could stand in for citext? Run with psql, as a superuser, in an empty database. For each candidate and query:
-- what a query with a literal gives on the stand-in, and what a statement prepared on it gives once the column is citext.
SET client_min_messages = warning;
CREATE EXTENSION citext;
CREATE DOMAIN own_domain AS bytea;
CREATE TYPE own_enum AS ENUM ();
-- Only a superuser can make a base type, or put an operator where every search path finds it.
CREATE TYPE own_base;
CREATE FUNCTION own_in(cstring) RETURNS own_base IMMUTABLE STRICT LANGUAGE internal AS 'textin';
CREATE FUNCTION own_out(own_base) RETURNS cstring IMMUTABLE STRICT LANGUAGE internal AS 'textout';
CREATE TYPE own_base (INPUT = own_in, OUTPUT = own_out, LIKE = text);
CREATE FUNCTION own_equal(own_base, own_base) RETURNS bool IMMUTABLE STRICT LANGUAGE internal AS 'byteaeq';
CREATE OPERATOR pg_catalog.= (LEFTARG = own_base, RIGHTARG = own_base, FUNCTION = own_equal);
CREATE FUNCTION outcome(query text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  id int;
BEGIN
  EXECUTE query INTO id;
  RETURN CASE WHEN id IS NULL THEN 'NO ROW' ELSE 'right' END;
EXCEPTION WHEN OTHERS THEN
  RETURN SQLSTATE;
END $$;
CREATE FUNCTION try(stand_in text, condition text, argument text, OUT literal text, OUT prepared text) LANGUAGE plpgsql AS $$
DECLARE
  query text := 'SELECT id FROM users WHERE ' || condition;
BEGIN
  EXECUTE format('CREATE TABLE users (id int, email %s)', stand_in);
  literal := replace(outcome(replace(query, '$1', quote_literal(argument))), 'NO ROW', 'valid');
  BEGIN
    EXECUTE 'PREPARE find AS ' || query;
  EXCEPTION WHEN OTHERS THEN
    prepared := 'not prepared';
  END;
  ALTER TABLE users ALTER email TYPE citext USING NULL;
  INSERT INTO users VALUES (1, 'Ann');
  prepared := coalesce(prepared, outcome(format('EXECUTE find(%L)', argument)));
  DEALLOCATE ALL;
  DROP TABLE users;
END $$;
SELECT stand_in, condition, try.*
FROM unnest('{text,name,bytea,own_domain,bytea[],refcursor,own_enum,own_base}'::text[]) stand_in,
  (VALUES ('email = $1', 'ann'), ($$email || $1 = 'Ann@x'$$, '@x')) query (condition, argument),
  try(stand_in, condition, argument)
ORDER BY 1, 2;
