-- One column of every ordinary type, and awkward values for each.
CREATE EXTENSION citext;
CREATE EXTENSION hstore;
CREATE EXTENSION earthdistance CASCADE;
CREATE EXTENSION intarray;
CREATE EXTENSION isn;
CREATE EXTENSION lo;
CREATE EXTENSION ltree;
CREATE EXTENSION seg;
CREATE SCHEMA "Own Types";
CREATE TYPE "Own Types".mood AS ENUM ('so-so', 'it''s "fine"', '', 'NULL');
CREATE DOMAIN price AS numeric(12, 2) CHECK (VALUE >= 0);
CREATE DOMAIN required AS text NOT NULL;
CREATE TYPE address AS (street text, moods "Own Types".mood[], rent price);
CREATE TYPE span AS RANGE (subtype = float8);

CREATE TABLE everything (id int PRIMARY KEY, required required DEFAULT 'x');
CREATE PROCEDURE add_column(type text, VARIADIC samples text[]) LANGUAGE plpgsql AS $$
DECLARE
  name text := 'c' || (SELECT count(*) FROM pg_attribute WHERE attrelid = 'everything'::regclass);
BEGIN
  EXECUTE format('ALTER TABLE everything ADD %I %s', name, type);
  FOR i IN 1 .. cardinality(samples) LOOP
    EXECUTE format('UPDATE everything SET %I = %L WHERE id = %s', name, samples[i], i);
  END LOOP;
END $$;
-- The last rows stay null in every column.
INSERT INTO everything SELECT generate_series(1, 10);

CALL add_column('text', '', 'NULL', '\N', E'a\tb\nc\rd', '"q" ''s'' \ \\ \"', '(,) {,}', ' pad ', 'é 水 🌊', '\.');
CALL add_column('varchar(5)', '', 'ab  ');
CALL add_column('char(4)', '', 'a');
CALL add_column('text COLLATE "POSIX"', 'b');
CALL add_column('"char"', 'x', '');
CALL add_column('name', 'A name');
CALL add_column('citext', 'MiXed');
CALL add_column('bool', 't', 'f');
CALL add_column('int2', '-32768');
CALL add_column('int8', '-9223372036854775808', '9223372036854775807');
CALL add_column('oid', '4294967295');
CALL add_column('numeric', 'NaN', 'Infinity', '1.500', '1e-300', '-1e300');
CALL add_column('numeric(6,2)', '1.005');
CALL add_column('float4', 'NaN', '-Infinity', '-0', '1.17549435e-38', '0.1');
CALL add_column('float8', 'NaN', 'Infinity', '-0', '0.30000000000000004', '5e-324');
CALL add_column('money', '-1234567.89');
CALL add_column('bytea', '', '\x00ff5c22', '\x5c');
CALL add_column('date', 'infinity', '0044-03-15 BC', '2020-01-02', '12020-02-01');
CALL add_column('time', '24:00', '00:00:00.000001');
CALL add_column('timetz', '01:02:03+05:45');
CALL add_column('timestamp', '-infinity', '2020-01-02 03:04:05.678901');
CALL add_column('timestamptz', 'infinity', '2020-11-01 01:30-04', '1800-01-02 00:00+00');
CALL add_column('interval', '-1 day +2 hours', '-1 year -2 months +3 days', '-1 day -2 hours', '0');
CALL add_column('interval day to second(2)', '1 day 00:00:01.239');
CALL add_column('uuid', 'ffffffff-0000-4000-8000-00000000000a');
CALL add_column('json', '{"a": 1,  "a": "\u0000\"\\"}', 'null', '""');
CALL add_column('jsonb', '{"b": [1.50, null, "\\"]}', 'null');
CALL add_column('jsonpath', '$.a[*] ? (@ > 1)');
CALL add_column('xml', 'text <b a="1">and</b> more', '');
CALL add_column('inet', '::1', '10.0.0.1/8');
CALL add_column('cidr', '10.0.0.0/8');
CALL add_column('macaddr', '08:00:2b:01:02:03');
CALL add_column('bit(3)', '101');
CALL add_column('varbit', '', '0001');
CALL add_column('point', '(0.1,NaN)');
CALL add_column('polygon', '((0,0),(1,1),(1,0))');
CALL add_column('box[]', '{(1,1),(0,0);(2,2),(1,1)}');
CALL add_column('tsvector', $$'it''s':1A 'b\\c'$$);
CALL add_column('tsquery', 'a & !b');
-- Tests compare rows as text, and only from 19 on is the second half padded to eight digits.
CALL add_column('pg_lsn', 'FFFFFFFF/10000000');
CALL add_column('hstore', '"a"=>NULL, "\""=>"\\"', '');
CALL add_column('int[]', '{}', '{NULL}', '[-1:0][2:3]={{1,2},{3,NULL}}');
CALL add_column('text[]', '{""}', '{"NULL",NULL}', '{"a,b","\"","\\"," "}');
CALL add_column('"Own Types".mood', 'it''s "fine"', '', 'NULL');
CALL add_column('price', '0.5');
CALL add_column('price[]', '{1,NULL}');
CALL add_column('address', '(,,)', '("","{so-so,""NULL""}",1)', '("a ""b"" \\",{},)');
CALL add_column('address[]', '{"(,,)",NULL}');
CALL add_column('int4range', 'empty', '(,)', '[1,5]');
CALL add_column('tstzrange', '[2020-01-02 00:00+00,infinity)');
CALL add_column('datemultirange', '{}', '{[2020-01-02,2020-02-01),[2021-01-01,)}');
CALL add_column('span', '(0.1,NaN]');
CALL add_column('span_multirange', '{[1,2]}');
CALL add_column('int8range', '[1,)');
CALL add_column('numrange', '(1.50,2.500]');
CALL add_column('tsrange', '[2020-01-02 03:04,)');
CALL add_column('daterange', '(,infinity]');
CALL add_column('int4multirange', '{[1,2),[5,9)}');
CALL add_column('int8multirange', '{(,)}');
CALL add_column('nummultirange', '{[1.0,1.00]}');
CALL add_column('tsmultirange', '{[2020-01-02,2020-02-01)}');
CALL add_column('tstzmultirange', '{[2020-01-02 00:00+05,)}');
CALL add_column('line', '{0.1,-1,0.30000000000000004}');
CALL add_column('lseg', '[(0,0.1),(1,1)]');
CALL add_column('box', '(1,1),(0,-0)');
CALL add_column('path', '[(0,0),(1,1)]', '((0,0),(1,1))');
CALL add_column('circle', '<(0,0),0.1>');
CALL add_column('macaddr8', '08:00:2b:01:02:03:04:05');
CALL add_column('tid', '(4294967295,65535)');
CALL add_column('xid', '4294967295');
CALL add_column('xid8', '18446744073709551615');
CALL add_column('cid', '7');
CALL add_column('pg_snapshot', '10:20:10,14');
CALL add_column('txid_snapshot', '10:20:');
CALL add_column('oidvector', '1 2', '');
CALL add_column('int2vector', '1 -2');
CALL add_column('refcursor', 'a cursor');
CALL add_column('regconfig', 'english');
CALL add_column('regdictionary', 'simple');
-- These name what only the source has.
CREATE SEQUENCE "A sequence";
CREATE SCHEMA unused;
CALL add_column('regclass', '"A sequence"', '4000000000');
CALL add_column('regclass[]', '{"\"A sequence\"",everything}');
CALL add_column('regcollation', '"POSIX"');
DO $$ BEGIN
  IF current_setting('server_version_num')::int >= 190000 THEN
    CALL add_column('oid8', '18446744073709551615');
  END IF;
END $$;
CALL add_column('regnamespace', 'unused');
CALL add_column('regoper', '||/');
CALL add_column('regoperator', '=(citext,citext)');
CALL add_column('regproc', 'add_column');
CALL add_column('regprocedure', 'add_column(text,text[])');
CALL add_column('regtype', 'everything');
-- The other extensions' types.
CALL add_column('cube', '(0.1,2),(3,4)');
CALL add_column('earth', '(6378168,0,0)');
CALL add_column('query_int', '1&(2|3)');
CALL add_column('isbn13', '978-0-393-04002-9');
CALL add_column('lo', '12345');
CALL add_column('ltree', 'a.b', '');
CALL add_column('lquery', '*.b{1,2}');
CALL add_column('ltxtquery', 'a & !b*');
-- Older releases print the ~ of an upper bound only if the lower bound has one too.
CALL add_column('seg', '<1.50 .. >2.000', '~1.50 .. ~2.000');
