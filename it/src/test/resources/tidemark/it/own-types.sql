-- Collations and types that the replica has to create, or cannot have. The base types borrow built-in functions.
CREATE SCHEMA other;
CREATE COLLATION other.caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
CREATE COLLATION bytewise FROM "C";
CREATE DOMAIN mail AS text COLLATE other.caseless;
CREATE TYPE person AS (name text COLLATE other.caseless, home regnamespace);
CREATE TYPE words AS RANGE (subtype = text, collation = bytewise, subtype_opclass = text_pattern_ops);
CREATE TABLE people (k int PRIMARY KEY, name text COLLATE other.caseless, m mail, p person, w words);
INSERT INTO people VALUES (1, 'Ann', 'Ann@Example', ('Ann', 'other'), '[A,b)');

CREATE TYPE amount;
CREATE FUNCTION amount_in(cstring) RETURNS amount LANGUAGE internal IMMUTABLE STRICT AS 'int4in';
CREATE FUNCTION amount_out(amount) RETURNS cstring LANGUAGE internal IMMUTABLE STRICT AS 'int4out';
CREATE TYPE amount (INPUT = amount_in, OUTPUT = amount_out, LIKE = int4, DELIMITER = ';',
  TYPMOD_IN = varchartypmodin, TYPMOD_OUT = varchartypmodout);
CREATE FUNCTION amount_cmp(amount, amount) RETURNS int LANGUAGE internal IMMUTABLE STRICT AS 'btint4cmp';
CREATE FUNCTION amount_eq(amount, amount) RETURNS bool LANGUAGE internal IMMUTABLE STRICT AS 'int4eq';
CREATE FUNCTION amount_lt(amount, amount) RETURNS bool LANGUAGE internal IMMUTABLE STRICT AS 'int4lt';
CREATE OPERATOR = (LEFTARG = amount, RIGHTARG = amount, FUNCTION = amount_eq);
CREATE OPERATOR < (LEFTARG = amount, RIGHTARG = amount, FUNCTION = amount_lt);
CREATE OPERATOR CLASS amount_ops DEFAULT FOR TYPE amount USING btree AS
  OPERATOR 1 <, OPERATOR 3 =, FUNCTION 1 amount_cmp(amount, amount);
CREATE TYPE amounts AS RANGE (subtype = amount);
CREATE TYPE priced AS (a amount(5), label text);
CREATE TABLE prices (k amount PRIMARY KEY, modified amount(5), many amount[], r amounts, m amounts_multirange, p priced[]);
INSERT INTO prices VALUES ('9', '1', '{1;2}', '[9,10)', '{[9,10), [100,101)}', '{"(1,one)"}');

CREATE OPERATOR CLASS descending FOR TYPE int USING btree AS OPERATOR 1 >, OPERATOR 3 =, FUNCTION 1 btint4cmp(int, int);
CREATE TYPE countdown AS RANGE (subtype = int, subtype_opclass = descending);
CREATE DOMAIN relation AS regclass;
CREATE TYPE relations AS RANGE (subtype = relation);
CREATE TABLE shape (a int, b text);
CREATE VIEW seen AS SELECT 1 AS one;
CREATE TYPE wrapped AS (s shape);
CREATE TABLE rows (k int PRIMARY KEY, s shape, many shape[], w wrapped, v seen, c countdown, d relation[], r relations,
  n regtype, i information_schema.sql_identifier);
INSERT INTO rows VALUES (1, (1, 'a b'), ARRAY[(2, '"')::shape], ROW((3, NULL)), ROW(1), '[1,2)', '{shape}', '[pg_type,pg_class)',
  'shape', 'i');
