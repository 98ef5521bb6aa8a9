#!/usr/bin/python3 -B
"""Random DDL and grants beside transfers, with kills: reports.py SEED SECONDS

Each migration also raises a counter. As soon as the replica shows that, its catalogs and each role's answers must be the
source's. That is sooner than a reading of the definitions could make up for a report. PLANT=1 turns the triggers off at times.
"""
import collections
import contextlib
import os
import random
import re
import sys
import threading
import time

from stand import ROOT, Stand, ask, attempt

FACTS = "SET search_path = ''; " + (ROOT / "it/src/test/resources/tidemark/it/fixture/declared.sql").read_text()
SCHEMA = """
CREATE SCHEMA app; CREATE SCHEMA wide; GRANT USAGE ON SCHEMA app TO PUBLIC;
CREATE TABLE public.counter AS SELECT 0 AS n; CREATE TABLE public.accounts (id int PRIMARY KEY, cents int);
INSERT INTO public.accounts SELECT i, 0 FROM generate_series(1, 99) i; GRANT SELECT ON public.accounts TO risk;
CREATE TYPE app.state AS ENUM ('open'); CREATE DOMAIN app.cents AS int CHECK (VALUE >= 0); CREATE TYPE app.pair AS (a app.cents);
CREATE FUNCTION app.noted() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END';
CREATE TABLE app.days (id int PRIMARY KEY, v int) PARTITION BY LIST (id); CREATE TABLE app.hidden_days (LIKE app.days) PARTITION BY LIST (id);
DO $$ BEGIN FOR n IN 1..220 LOOP EXECUTE format('CREATE TABLE wide.t%s (id int PRIMARY KEY)', n); END LOOP; END $$"""
STEPS = """
CREATE TABLE @t (id int PRIMARY KEY, v int{|, s app.state|, s app.state[]|, d app.cents|, p app.pair|, g serial|, g int GENERATED ALWAYS AS IDENTITY})
CREATE TABLE @t (id int, v int{|, s app.state DEFAULT 'open'|, UNIQUE (v)|, r int REFERENCES app.t{0|1}})
CREATE TABLE @t (id int NOT NULL, v int, s app.state NOT NULL DEFAULT 'open', PRIMARY KEY (id, s)); INSERT INTO @t VALUES (#, #)
CREATE TABLE IF NOT EXISTS @t (LIKE app.t{0|1|2} INCLUDING ALL)
CREATE TABLE app.hidden_{0|1} (id int{| PRIMARY KEY}, v int); INSERT INTO app.hidden_{0|1} VALUES (#, #)
CREATE TABLE app.card_# PARTITION OF app.hidden_days FOR VALUES IN (#); INSERT INTO app.hidden_days VALUES (#, 1)
CREATE TABLE app.day_# PARTITION OF app.days FOR VALUES IN (#); INSERT INTO app.days VALUES (#, 1)
CREATE TEMP TABLE scratch (id int CHECK (id > 0)); DROP TABLE scratch
DROP TABLE {@t|@t|app.hidden_0|app.hidden_1} CASCADE
INSERT INTO @t (id, v) VALUES (#, #)
INSERT INTO @t (id, v) VALUES (#, #); UPDATE @t SET v = v + 1000000 WHERE id = #
ALTER TABLE @T ADD c{0|1} {int|text DEFAULT 'x'|app.state|int DEFAULT 7 NOT NULL}
ALTER TABLE @T DROP c{0|1} CASCADE
ALTER TABLE @T RENAME c{0|1} TO c{0|1}
ALTER TABLE @t RENAME TO t{0|1|2|3|4}
ALTER TABLE @T ALTER v {SET DEFAULT #|DROP DEFAULT|SET DEFAULT app.f{0|1}(1)|SET STATISTICS 7|SET NOT NULL|DROP NOT NULL}
ALTER TABLE @T ADD CONSTRAINT k{0|1} CHECK ({v > -#|app.f{0|1}(v) IS DISTINCT FROM -1})
ALTER TABLE @T DROP CONSTRAINT k{0|1}
ALTER TABLE @t ADD CONSTRAINT k{0|1} FOREIGN KEY (id) REFERENCES @t NOT VALID
ALTER TABLE @t {SET (fillfactor = 70)|RESET (fillfactor)|ENABLE ROW LEVEL SECURITY|DISABLE ROW LEVEL SECURITY}
CREATE INDEX i{0|1|2|3} ON @t {(v)|(app.f{0|1}(v))|(id) WHERE v > 3}
CREATE UNIQUE INDEX i{0|1|2|3} ON @t (v, id)
DROP INDEX app.i{0|1|2|3}
CREATE OR REPLACE FUNCTION app.f{0|1}(n int) RETURNS int IMMUTABLE LANGUAGE {sql RETURN n % 7 + #|plpgsql AS 'BEGIN RETURN n % 5 + #; END'}
DROP FUNCTION app.f{0|1} CASCADE
ALTER TYPE app.state ADD VALUE 'l#'
CREATE POLICY p{0|1} ON @t {|TO risk|AS RESTRICTIVE TO clerk} USING (id % 2 = {0|1})
DROP POLICY p{0|1} ON @t
CREATE TRIGGER noted BEFORE INSERT ON @T FOR EACH ROW EXECUTE FUNCTION app.noted()
CREATE RULE quiet AS ON DELETE TO @t DO ALSO NOTHING
CREATE STATISTICS app.s{0|1} ON id, v FROM @t
DROP STATISTICS app.s{0|1}
COMMENT ON {TABLE @T|COLUMN @T.v|INDEX app.i0|CONSTRAINT k0 ON @T} IS '#'
CREATE VIEW app.v{0|1} AS SELECT id, v FROM @T; GRANT SELECT ON app.v{0|1} TO clerk
DROP VIEW app.v{0|1}
GRANT SELECT{||| (id)| (id, v)} ON @T TO {risk|clerk|PUBLIC}
GRANT SELECT{||| (id)| (id, v)} ON @T TO {risk|clerk|PUBLIC}
REVOKE {SELECT|ALL|SELECT (v)} ON @T FROM {risk|clerk|PUBLIC}
REVOKE SELECT ON ALL TABLES IN SCHEMA app FROM {risk|clerk|PUBLIC}
ALTER DEFAULT PRIVILEGES {GRANT SELECT ON TABLES TO|REVOKE ALL ON TABLES FROM} {risk|clerk}
""".strip().splitlines()
HIDDEN = r"app[.](hidden|card)"
TABLES = "SELECT oid::regclass::text FROM pg_class WHERE relnamespace = 'app'::regnamespace AND relkind IN ('r', 'p', 'v') AND relname !~ '^(hidden|card)' ORDER BY 1"
PRINTED_OTHERWISE = """
SELECT relname FROM pg_class, LATERAL (SELECT {0}.print_plain_tables(ARRAY[oid])::jsonb OFFSET 0) plain(body)
WHERE relnamespace = 'app'::regnamespace AND CASE WHEN body IS NOT NULL THEN body - 'bindings' <> {0}.print_definitions(ARRAY[oid])::jsonb - 'bindings' END"""


def step(chance):
    text = chance.choice(STEPS).replace("@T", "{@t|@t|@t|app.days}")
    while choice := re.search(r"\{([^{}]*)\}", text):
        text = text[:choice.start()] + chance.choice(choice[1].split("|")) + text[choice.end():]
    return text.replace("@t", f"app.t{chance.randrange(5)}").replace("#", str(chance.randrange(1, 99999)))


def migrate(chance, session):
    """Returns the steps that have committed."""
    done = []
    ask(session, "BEGIN ISOLATION LEVEL " + chance.choice(["READ COMMITTED"] * 4 + ["REPEATABLE READ"]))
    for _ in range(chance.choice([1, 2, 4, 8])):
        ask(session, "SAVEPOINT step")
        text = step(chance)
        if isinstance(attempt(session, text), str) or chance.random() < 0.1:
            ask(session, "ROLLBACK TO step")
        else:
            done.append(text)
    ask(session, "UPDATE public.counter SET n = n + 1; COMMIT")
    return done


def transfers(stand, ended, found):
    with contextlib.closing(stand.login(stand.source, "bank")) as writer:
        while not ended.wait(0.005):
            ask(writer, f"UPDATE public.accounts SET cents = cents + CASE id WHEN 1 THEN 1 ELSE -1 END WHERE id IN (1, {random.randrange(2, 99)})")
            if random.random() < 0.05 and isinstance(total := stand.read(stand.replica, "risk", "SELECT sum(cents) FROM public.accounts"), list) and total != [(0,)]:
                found.append(f"the accounts add up to {total}")


def state(stand, server, tables):
    facts = {fact for fact, in server.sql(FACTS) if fact.startswith("app.") and not re.match(HIDDEN, fact)}
    for role in ("bank", "risk", "clerk"):
        with contextlib.closing(stand.login(server, role)) as session:
            for table in tables:
                for query in (f"SELECT count(*), sum(hashtext(t::text)) FROM {table} t", f"SELECT count(id) FROM {table}"):
                    deadline = time.monotonic() + 30
                    while str(answer := attempt(session, query)).startswith("40001") and time.monotonic() < deadline:
                        time.sleep(0.05)
                    facts.add(f"{role}: {query}: {answer[:5] if isinstance(answer, str) else answer}")
    return facts


def differences(stand, installation):
    count, deadline = stand.source.sql("TABLE public.counter"), time.monotonic() + 120
    tables = [name for name, in stand.source.sql(TABLES)]
    while attempt(stand.replica, "TABLE public.counter") != count:
        assert time.monotonic() < deadline, f"the replica stands still: {stand.log()[-3000:]}"
        time.sleep(0.01)
    got, wanted = state(stand, stand.replica, tables), state(stand, stand.source, tables)
    yield from (f"only the replica: {fact}" for fact in sorted(got - wanted))
    yield from (f"only the source: {fact}" for fact in sorted(wanted - got))
    yield from (f"published: {name}" for name, in stand.source.sql("SELECT tablename FROM pg_publication_tables WHERE tablename ~ '^(hidden|card)'"))
    yield from (f"printed otherwise: {name}" for name, in stand.source.sql("SET plan_cache_mode = force_generic_plan; " + PRINTED_OTHERWISE.format(installation)))


def main(seed, seconds):
    chance, found, ended, counts = random.Random(seed), [], threading.Event(), collections.Counter()
    with Stand(f'channels = 4\nexclude = ["app.hidden*"]\ndecoding = "{os.environ.get("DECODING", "auto")}"', keep="KEEP" in os.environ) as stand:
        stand.bank(SCHEMA)
        stand.follow()
        (installation,), = stand.source.sql("SELECT pronamespace::regnamespace::text FROM pg_proc WHERE proname = 'print_plain_tables'")
        writer = threading.Thread(target=transfers, args=(stand, ended, found), daemon=True)
        writer.start()
        session, end = stand.login(stand.source, "postgres"), time.monotonic() + seconds
        while time.monotonic() < end and len(found) < 30:
            event = chance.choices(["none", "new session", "vacuum", "beside a lock", "kill before", "kill after"], [50, 8, 8, 20, 3, 6])[0]
            if event == "new session":
                session.close()
                session = stand.login(stand.source, "postgres")
            elif event == "vacuum":
                stand.source.sql("VACUUM ANALYZE pg_class, pg_attribute, pg_depend")
            elif event == "kill before":
                stand.kill()
            ask(session, f"RESET ROLE; SET event_triggers = {'PLANT' not in os.environ or chance.random() < 0.8}; SET ROLE bank; SET lock_timeout = 300")
            with contextlib.closing(stand.login(stand.source, "bank")) as other:
                if event == "beside a lock":
                    attempt(other, f"BEGIN; LOCK app.t{chance.randrange(5)}")
                done = [text for _ in range(10 if event == "kill before" else 1) for text in migrate(chance, session)]
            if event.startswith("kill"):
                time.sleep(chance.random() / 20)
                stand.kill()
                stand.start()
            counts.update({event: 1, "statements": len(done)})
            if wrong := list(differences(stand, installation)):
                time.sleep(7)
                found.append("\n  ".join([f"after {done} ({event}; {'still' if list(differences(stand, installation)) else 'no longer'} 7 s later):", *wrong[:8]]))
        ended.set()
        writer.join()
        print(dict(counts), *(line[:240] for line in stand.log().splitlines() if re.search("WARN|ERROR|resyncing", line)), *found, sep="\n")
    return bool(found)


if __name__ == "__main__":
    sys.exit(main(int(sys.argv[1]), int(sys.argv[2])))
