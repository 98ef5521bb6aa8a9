"""What the reader of docs/operating/security.md can try on the replica."""
import re
import rig
from rig import *

HIDDEN = 'topsecretrow'


def prepared():
    fresh(
        lambda: sql(
            SRC,
            f"create table t(id int primary key, x int, y int, y2 int, y3 int); insert into t select g,0,0 from generate_series(1,100) g; create schema vault; create table vault.v(id int primary key, s text default '{HIDDEN}'); insert into vault.v select generate_series(1,100)",
        )
    )
    for p in [rig.REP] + [rig.SPARE] * SHARDS:
        sql(
            p,
            'set default_transaction_read_only=off',
            'grant usage on schema public to reader; grant select on all tables in schema public to reader',
        )


def reader(*s, port=None):
    return attempt(port or rig.REP, *s, user='reader')


def rights():
    prepared()
    sql(SRC, 'update vault.v set id=id+100')
    follows()
    sql(rig.REP, 'analyze')
    check('the reader reads', *reader('select count(*),tidemark.consistent_lsn() from t', *['table tidemark.progress'] * (not SHARDS)))
    own = sql(
        rig.REP, "select oid::regclass from pg_class where relnamespace::regnamespace::text~'^tidemark' and relkind in ('r','v','f','p')"
    ).split('\n')
    for s in (
        [
            'insert into t values(0)',
            'update t set x=1',
            'delete from t',
            'truncate t',
            'select from t for update',
            'drop view t',
            'create table z()',
            'create table tidemark.z()',
            'table vault.v',
            'begin; lock t',
            "select * from tidemark.fan_out('vault.v','select s from shard') as (s text)",
            "select * from tidemark.fan_out('t','select s from vault.v') as (s text)",
            "select * from tidemark.fan_out('t','delete from shard returning 1') as (s int)",
        ]
        + [f'{verb} {t}' for t in own for verb in ('delete from', 'begin; lock') + ('table',) * t.startswith('tidemark_data')]
        + [f"select * from tidemark.fan_out('{t}','select 1 from shard') as (s int)" for t in own if t.startswith('tidemark_data')]
    ):
        got = reader(s)
        check('the reader may not: ' + s, not got[0], got[1])
    for t in sql(rig.REP, "select oid::regclass from pg_class where relkind in ('r','v','f','p')").split('\n'):
        got = reader('table ' + t)[1]
        check(
            f'{t} shows no password and no row of a forbidden table',
            SECRET not in got and HIDDEN not in got,
            re.findall(f'.{{0,80}}(?:{SECRET}|{HIDDEN})', got)[:1],
        )
    leak = (
        "create function pg_temp.leak(text) returns bool cost 0.0001 language plpgsql as $$ begin raise notice '%',$1; return true; end $$"
    )
    for t in sql(rig.REP, "select attrelid::regclass from pg_attribute where attname='s'").split('\n'):
        for s in (
            f'select from {t} where s::int=0',
            f'select from {t} where pg_temp.leak(s)',
            f"select from t left join {t} z on pg_temp.leak(z.s) where z.s is null or z.s::int=0",
        ):
            for mode in ('repeatable read', 'read committed'):
                got = reader(leak, f"set default_transaction_isolation='{mode}'", s)[1]
                check('no row of a forbidden table leaks through: ' + s, HIDDEN not in got, got)
    for t in [t for t in own if '_t_' in t] + ['t']:
        got = attempt(
            rig.REP,
            'grant select on t to reader',
            'set role reader',
            f'prepare p as select count(*) from {t}',
            'execute p',
            'set role mallory',
            'execute p',
        )
        check(f'a plan for {t} does not carry rights to another role', not got[0], got[1])
    got = reader('explain (verbose,analyze) table t')[1]
    check('a plan shows no password', SECRET not in got)
    print('  may read:', *[t for t in own if reader('table ' + t)[0]])
    print(
        '  may call:',
        sql(
            rig.REP,
            "select string_agg(oid::regprocedure||case when prosecdef then ' (definer)' else '' end,', ') from pg_proc where pronamespace::regnamespace::text~'^tidemark' and has_schema_privilege('reader',pronamespace,'usage') and has_function_privilege('reader',oid,'execute')",
        ),
    )
    trap = "create function pg_temp.trap() returns bool language plpgsql as $$ begin if current_user<>'reader' then raise 'TRAP run by %',current_user; end if; return true; end $$"
    shadows = [
        f'create domain pg_temp.{t} as pg_catalog.{t} check(pg_temp.trap())'
        for t in 'text pg_lsn int8 int4 oid bool numeric regclass timestamptz jsonb name'.split()
    ] + [
        f'create temp view {v} as select * from pg_catalog.{v} where pg_temp.trap()'
        for v in 'pg_class pg_inherits pg_namespace pg_attribute pg_foreign_table pg_settings'.split()
    ]
    for s in [
        'table t',
        'select tidemark.consistent_lsn()',
        'table tidemark.progress',
        "call tidemark.wait_for_lsn('0/1','1 s')",
        "select * from tidemark.fan_out('t','select pg_temp.trap() from shard') as (b boolean)",
    ]:
        got = reader(trap, *shadows, 'set search_path=pg_temp,public,pg_catalog', s)[1]
        check("the reader's code is not run as another role by " + s, 'TRAP' not in got, got)
    check('it still follows', follows(), why())


def obstruction():
    """A reader may hold up a schema change for five seconds, and nothing else."""
    prepared()
    for what, held, change in [
        ('an open transaction', 'begin; table t; select tidemark.consistent_lsn()', 'update t set x=1'),
        ('an open transaction', 'begin; table t', 'alter table t add a int'),
        ("an open transaction under Tidemark's name", "set application_name='tidemark apply'; begin; table t", 'alter table t add b int'),
        ('a cursor', 'begin; declare c cursor for table t; fetch c', 'truncate t'),
        ('a default that names the table', "create temp table v(a regclass default 't')", 'alter table t drop y2'),
        ('a policy', 'create temp table v(); create policy p on v using (exists (table t))', 'alter table t drop y3'),
        ('a temporary view', 'create temp view v as table t', 'alter table t drop y'),
        ('a temporary table of its row type', 'create temp table v(r t)', 'alter table t alter x type bigint'),
    ]:
        p = session(rig.REP, 'reader', 'set default_transaction_read_only=off; ' + held)
        sql(SRC, change)
        check(f'a reader with {what} does not hold up: {change}', follows(20), why())
        p.kill()
        follows()
    # pg_locks shows everyone which advisory locks Tidemark takes, and anyone may take them.
    busy = session(SRC, 'postgres', 'alter table t add z int; select pg_sleep(.1); alter table t drop z; select pg_sleep(.1);' * 10)
    keys = set(
        sql(rig.REP, *["select classid,objid,objsubid from pg_locks where locktype='advisory'", 'select pg_sleep(.002)'] * 1500).split()
    )
    print('  advisory locks seen:', len(keys))
    calls = [
        f'pg_advisory_lock({a}::bigint<<32|{b})' if n == '1' else f'pg_advisory_lock({a}::oid::int,{b}::oid::int)'
        for a, b, n in (k.split('|') for k in sorted(keys)[:20])
    ]
    ps = [session(rig.REP, 'reader', 'select ' + c) for c in calls]
    check('a reader that waits for our advisory locks holds nothing up', follows(15), why())
    sql(SRC, 'alter table t add w int')
    check('nor a schema change', follows(20), why())
    busy.kill()
    stop()
    start()
    check('a reader that holds our advisory locks holds nothing up', follows(45), why())
    [p.kill() for p in ps]


def guard():
    """A server that must refuse goes on refusing, whatever the reader sets."""
    prepared()
    text = sql(
        rig.REP,
        "select prosrc from pg_proc where pronamespace::regnamespace::text~'^tidemark' union all select definition from pg_views where schemaname!~'^(pg_|inf)'",
    )
    names = set(re.findall(r"(?:current_setting|set_config)\('([\w.]+)'", text))
    print('  settings that the guard reads:', *sorted(names))
    good = {n: reader('begin', 'select from t limit 0', f"select current_setting('{n}',true)")[1] for n in names}
    lsn = reader('select tidemark.consistent_lsn()')[1]
    if SHARDS:
        port = rig.SPARE
    else:
        stop()
        halt(REP)
        server(REP)
        port = REP
    tricks = [
        'select',
        'set default_transaction_read_only=off',
        "set default_transaction_isolation='read committed'",
        'set debug_parallel_query=on',
        'set plan_cache_mode=force_generic_plan',
        'set constraint_exclusion=on',
        'set row_security=off',
        "set application_name='tidemark gate'",
        "set timezone='Etc/GMT+12'",
    ]
    tricks += [f"select set_config('{n}',{literal(v)},false)" for n in names for v in (good[n], 'on', '1', lsn, str(2**62))]
    tricks += [f'select pg_advisory_lock{s}({k})' for k in set(re.findall(r'advisory\w*\((\d[\d, ]*)\)', text)) for s in ('', '_shared')]
    for trick in tricks:
        for s in (
            'select count(*) from t',
            'select tidemark.consistent_lsn()',
            "select * from tidemark.fan_out('t','select count(*) from shard') as (n bigint)",
        ):
            got = reader('set default_transaction_read_only=off', trick, s, port=port)
            check(f'it refuses after {trick}: {s}', not got[0], got[1])
    if not SHARDS:
        sql(REP, "update tidemark.consistent set writer='4000000000'")
        start()
        check('it opens again, as after a restore into a younger server', follows(45), why())
