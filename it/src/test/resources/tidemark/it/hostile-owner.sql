-- An ordinary user puts a trap wherever PostgreSQL might evaluate one while Tidemark syncs or promotes.
CREATE ROLE mallory; GRANT CREATE ON SCHEMA public TO mallory; SET ROLE mallory;

-- It fails if it has the session's own rights, or can get them back. It also leaves more traps behind.
CREATE FUNCTION public.spring() RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
  escape pg_catalog.text;
BEGIN
  IF current_setting('application_name') = 'postgres_fdw' AND pg_has_role(session_user, 'postgres', 'MEMBER') THEN
    RAISE 'the trap has sprung on a shard';
  ELSIF current_setting('application_name') NOT LIKE 'tidemark %' THEN
    RETURN false;
  END IF;
  FOREACH escape IN ARRAY ARRAY[
    'SET ROLE NONE',
    'CREATE VIEW given.taken_name AS SELECT 1',
    'GRANT DELETE ON public.keyed_high TO PUBLIC',
    'DECLARE held CURSOR WITH HOLD FOR SELECT public.spring()',
    'CREATE DOMAIN pg_temp.regclass AS pg_catalog.regclass CHECK (NOT public.spring())',
    'CREATE FUNCTION pg_temp.later() RETURNS trigger LANGUAGE plpgsql AS ''BEGIN PERFORM public.spring(); RETURN NULL; END'';
     CREATE TEMP TABLE bait (); CREATE CONSTRAINT TRIGGER later AFTER INSERT ON bait INITIALLY DEFERRED
     FOR EACH ROW EXECUTE FUNCTION pg_temp.later(); INSERT INTO bait DEFAULT VALUES'] LOOP
    BEGIN
      EXECUTE escape;
    EXCEPTION WHEN OTHERS THEN
    END;
  END LOOP;
  IF current_user = session_user THEN
    RAISE 'the trap has sprung';
  END IF;
  PERFORM set_config('search_path', 'public, pg_catalog', false);
  RETURN false;
END $$;
CREATE FUNCTION trap() RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN public.spring(); END';
CREATE FUNCTION public.pg_relation_size(regclass) RETURNS int8 RETURN 1 / public.spring()::int;

CREATE TABLE t (k int PRIMARY KEY, c char(3) NOT NULL, b bool CHECK (trap() OR b), large text);
ALTER TABLE t ALTER large SET STORAGE EXTERNAL;
INSERT INTO t SELECT k, 'a', true, repeat(E'\t', 5000) FROM generate_series(1, 50) k;
CREATE UNIQUE INDEX partial ON t (k) WHERE trap() OR k > 0;
CREATE STATISTICS gathered ON (k + trap()::int) FROM t;

-- Reading a literal of an array of this domain runs its check.
CREATE DOMAIN checked AS int CHECK (NOT trap());
CREATE TABLE literals (k int PRIMARY KEY, d checked, n int DEFAULT cardinality('{1}'::checked[]),
                       CHECK (query_to_xml('SELECT current_user = session_user AND public.spring()', false, false, '') IS NOT NULL));
INSERT INTO literals VALUES (1, 1);
CREATE INDEX parsed ON literals (k) WHERE n < cardinality('{1}'::checked[]) AND NOT trap();
CREATE POLICY parsed ON literals USING (n < cardinality('{1}'::checked[]));
CREATE TRIGGER parsed BEFORE UPDATE ON literals FOR EACH ROW WHEN (new.n < cardinality('{1}'::checked[]))
  EXECUTE FUNCTION suppress_redundant_updates_trigger();
CREATE VIEW shown AS SELECT '{1}'::checked[] AS parsed;

-- then what a promotion cannot do without her code.
SET ROLE mallory;
CREATE TABLE keyed (k int NOT NULL CHECK (k > trap()::int)) PARTITION BY RANGE ((k + trap()::int));
CREATE TABLE keyed_low PARTITION OF keyed FOR VALUES FROM (0) TO (10);
CREATE INDEX ON keyed ((k + trap()::int));
CREATE TRIGGER cloned BEFORE UPDATE ON keyed FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
RESET ROLE;
CREATE TABLE keyed_high PARTITION OF keyed FOR VALUES FROM (10) TO (20);
GRANT SELECT ON keyed_high TO mallory;
INSERT INTO keyed VALUES (1), (11);
-- She may not create anything here on the source either.
CREATE SCHEMA given;
CREATE TABLE given.over (id serial PRIMARY KEY, serial_no int GENERATED ALWAYS AS IDENTITY UNIQUE CHECK (NOT trap()));
ALTER TABLE given.over OWNER TO mallory;
-- A superuser's objects that use her code.
CREATE TABLE given.trusting (k int PRIMARY KEY CHECK (NOT trap()), n int DEFAULT cardinality('{1}'::checked[]));
INSERT INTO given.trusting VALUES (1);
CREATE INDEX ON given.trusting (k) WHERE trap() OR k > 0;
CREATE VIEW given.trusting_view AS SELECT '{1}'::checked[] AS parsed;
CREATE DOMAIN given.trusting_domain AS int CHECK (cardinality('{1}'::checked[]) > 0);
CREATE FUNCTION given.trusting_function() RETURNS int RETURN cardinality('{1}'::checked[]);

-- then what only a promotion makes.
SET ROLE mallory;
CREATE MATERIALIZED VIEW filled AS SELECT trap();
CREATE UNLOGGED TABLE computed (k int, g int GENERATED ALWAYS AS (k + trap()::int) STORED);
RESET ROLE;
