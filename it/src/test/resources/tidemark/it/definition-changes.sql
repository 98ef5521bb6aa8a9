-- Each paragraph is one step. Between them they change every kind of definition, also by way of another object.
CREATE ROLE clerk; CREATE ROLE auditor; GRANT CREATE ON SCHEMA public TO clerk;
CREATE TYPE stage AS ENUM ('open', 'held'); CREATE TYPE pair AS (a int, b text); CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE FUNCTION fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1';
CREATE TABLE accounts (id serial PRIMARY KEY, v positive CHECK (fee(v) > 0), stage stage DEFAULT 'open', pairs pair[]);
CREATE TABLE days (day int, id bigserial, account int REFERENCES accounts, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
CREATE TABLE monday PARTITION OF days FOR VALUES FROM (1) TO (2);
CREATE TABLE mother (k int PRIMARY KEY, v int); CREATE TABLE child (PRIMARY KEY (k)) INHERITS (mother);
CREATE VIEW totals AS SELECT account, count(*) FROM days JOIN accounts a ON a.id = account WHERE stage = 'open' GROUP BY 1;
CREATE FUNCTION busiest() RETURNS int RETURN (SELECT max(account) FROM totals)

CREATE OR REPLACE FUNCTION fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2 * $1'

ALTER TABLE accounts ADD CONSTRAINT small CHECK (v < 100), ALTER v SET NOT NULL, ALTER v SET DEFAULT 7, SET (fillfactor = 70)

CREATE TABLE tuesday PARTITION OF days FOR VALUES FROM (2) TO (3) PARTITION BY HASH (id); CREATE TABLE keyed (k int) PARTITION BY LIST (fee(k))

CREATE TABLE rest PARTITION OF days DEFAULT; CREATE TABLE loaded (LIKE days INCLUDING ALL)

ALTER TABLE days ATTACH PARTITION loaded FOR VALUES FROM (3) TO (4)

CREATE INDEX by_account ON days (account); COMMENT ON INDEX by_account IS 'For totals'

ALTER TABLE days ADD CONSTRAINT recent CHECK (day > 0), ADD note text DEFAULT 'none'

ALTER TABLE days ALTER note DROP DEFAULT

ALTER TABLE days DETACH PARTITION monday

ALTER INDEX by_account RENAME TO of_account

DROP INDEX of_account

CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END';
CREATE TRIGGER audit AFTER INSERT ON days FOR EACH ROW EXECUTE FUNCTION pass()

ALTER TABLE loaded DISABLE TRIGGER audit

ALTER TRIGGER audit ON days RENAME TO watch

ALTER FUNCTION pass RENAME TO let_pass

DROP FUNCTION let_pass CASCADE

GRANT SELECT, UPDATE (v) ON accounts TO auditor; GRANT SELECT ON ALL TABLES IN SCHEMA public TO clerk;
GRANT USAGE ON SEQUENCE accounts_id_seq TO clerk; REVOKE EXECUTE ON FUNCTION fee FROM PUBLIC; REVOKE USAGE ON TYPE stage FROM PUBLIC

REVOKE UPDATE (v) ON accounts FROM auditor

GRANT UPDATE (v) ON mother TO auditor; REVOKE ALL ON mother FROM auditor; GRANT INSERT (k) ON mother TO auditor

REVOKE EXECUTE ON FUNCTION pg_sleep FROM PUBLIC; REVOKE USAGE ON SCHEMA public FROM PUBLIC

GRANT USAGE ON SCHEMA public TO PUBLIC; REVOKE USAGE ON LANGUAGE plpgsql FROM PUBLIC

ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO auditor

ALTER TABLE accounts ENABLE ROW LEVEL SECURITY; CREATE POLICY known ON accounts AS RESTRICTIVE USING (id IN (SELECT k FROM mother))

ALTER POLICY known ON accounts TO auditor

CREATE RULE copy AS ON INSERT TO child DO ALSO INSERT INTO accounts (v) VALUES (new.v); CREATE STATISTICS both_ ON k, v FROM mother

ALTER TABLE mother RENAME k TO key

ALTER TABLE accounts RENAME TO swapped; ALTER TABLE mother RENAME TO accounts; ALTER TABLE swapped RENAME TO mother

ALTER TABLE mother RENAME CONSTRAINT accounts_pkey TO first_key

ALTER INDEX first_key RENAME TO second_key

DROP STATISTICS both_; DROP RULE copy ON child

ALTER TYPE stage ADD VALUE 'done'

ALTER TYPE stage RENAME VALUE 'open' TO 'new'

ALTER TYPE pair RENAME TO couple; ALTER TYPE couple ADD ATTRIBUTE c date

ALTER TYPE couple DROP ATTRIBUTE b

ALTER DOMAIN positive ADD CONSTRAINT costs CHECK (fee(VALUE) > 1); ALTER DOMAIN positive SET DEFAULT 5

ALTER DOMAIN positive DROP CONSTRAINT positive_check

CREATE SCHEMA bank; ALTER TABLE mother SET SCHEMA bank; ALTER FUNCTION fee SET SCHEMA bank; ALTER TYPE stage SET SCHEMA bank

ALTER SCHEMA bank RENAME TO "Our bank"

ALTER TABLE "Our bank".mother OWNER TO clerk

ALTER FUNCTION "Our bank".fee OWNER TO clerk

CREATE FUNCTION by_name() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN public.later(); END';
CREATE TABLE trusting (k int PRIMARY KEY CHECK (by_name() > 0), v positive); CREATE VIEW above AS TABLE days

CREATE FUNCTION later() RETURNS int RETURN 1; ALTER FUNCTION later OWNER TO auditor

CREATE TABLE second (k int PRIMARY KEY DEFAULT by_name()); CREATE FUNCTION reader() RETURNS int8 LANGUAGE sql AS 'SELECT count(*) FROM public.accounts'

ALTER TABLE child ADD CHECK (later() > 0)

CREATE SEQUENCE tickets; ALTER SEQUENCE tickets OWNED BY trusting.k; ALTER TABLE second ALTER k SET DEFAULT nextval('tickets')

ALTER SEQUENCE tickets OWNED BY second.k

ALTER SEQUENCE tickets RENAME TO numbers

ALTER SEQUENCE numbers OWNED BY NONE INCREMENT 5

DROP SEQUENCE days_id_seq CASCADE

ALTER TABLE trusting ALTER k ADD GENERATED ALWAYS AS IDENTITY

ALTER TABLE trusting ALTER k SET INCREMENT 3

ALTER TABLE trusting ALTER k DROP IDENTITY

ALTER TABLE child NO INHERIT accounts

COMMENT ON TABLE child IS 'Alone'; COMMENT ON COLUMN child.v IS 'V'; COMMENT ON CONSTRAINT child_pkey ON child IS 'Key';
COMMENT ON TYPE couple IS 'Two'; COMMENT ON SCHEMA "Our bank" IS 'Ours'; COMMENT ON CONSTRAINT costs ON DOMAIN positive IS 'Costs'

COMMENT ON TABLE child IS NULL

CREATE MATERIALIZED VIEW kept AS TABLE totals; CREATE UNIQUE INDEX ON kept (account); ALTER VIEW totals SET (security_barrier)

ALTER VIEW totals RENAME account TO holder

CREATE COLLATION plain (LOCALE = 'C'); ALTER TABLE child ADD name text COLLATE plain; CREATE EXTENSION citext

ALTER COLLATION plain RENAME TO bytewise; ALTER TABLE child ADD alias citext

CREATE TYPE span AS RANGE (SUBTYPE = int); CREATE AGGREGATE total(int) (SFUNC = int4pl, STYPE = int, COMBINEFUNC = int4pl)

ALTER TABLE "Our bank".mother DROP CONSTRAINT second_key CASCADE

DROP FUNCTION "Our bank".fee CASCADE

SAVEPOINT s; DROP TABLE child; ROLLBACK TO s; DO $$ BEGIN EXECUTE 'ALTER TABLE child RE' || 'NAME TO grown'; END $$

CREATE TEMP TABLE mine (id serial); GRANT SELECT ON mine TO clerk; DROP TABLE mine

CREATE TABLE public.wide (a int, b int, c int); CREATE VIEW public.aliased AS SELECT q FROM public.wide w(p, q, r);
CREATE TYPE public.grade AS ENUM ('low'); CREATE TYPE public.mark AS (g public.grade, n int, m int);
CREATE TYPE public.sheet AS (m public.mark); CREATE VIEW public.blank AS SELECT '("(low,1,2)")'::public.sheet IS NULL AS unset

ALTER TABLE public.wide DROP a, ADD d int

ALTER TYPE public.grade RENAME VALUE 'low' TO 'poor'

ALTER TYPE public.mark DROP ATTRIBUTE n

ALTER TYPE public.mark ADD ATTRIBUTE o int

DROP OWNED BY auditor CASCADE

DROP SCHEMA "Our bank" CASCADE; DROP EXTENSION citext CASCADE
