"""What an unprivileged user of the source can try."""

import glob
import re
import rig
from rig import *

PWN = 'create table pwned();'
NAMES = [
    f'a"; {PWN} --',
    f"b'); {PWN} --",
    f'$$; {PWN} $$',
    '$body$ $f$ $tidemark$ $q$ $x$',
    f'c\n{PWN}\r--',
    '%s %I %1$s %',
    'back\\slash\\',
    "\\'",
    '? ?? $1 :x {fn x} {0} ${a}',
    '*/ /* ;',
    'a.b,c (d)',
    'x' * 63,
    'é' * 31 + 'y',
    '😀\u202e',
    ' ',
    '<img src=x onerror=alert(1)>',
    '\x1b[2J\t',
    'select',
    'UPPER',
    'shard',
    'b',
    't',
    'lsn',
    'text',
    'current_beat_1',
    '_TM_lsn',
    'NULL',
]
VALUES = NAMES + ['', '\\N', '\\.', '\n\\.\n', '{"a",NULL}', '(,)']


def rows(t):
    return f"select count(*), md5(string_agg(to_jsonb(zz.*)::text,',' order by to_jsonb(zz.*)::text collate \"C\")) from {t} zz"


def same(t, what):
    want = sql(SRC, rows(t))
    got = [None]

    def equal():
        got[0] = attempt(rig.REP, rows(t))[1]
        return got[0] == want

    until(lambda: equal() or '40001' not in got[0], 25)
    return check(f'{what}: {t}', got[0] == want, f'{got[0]} instead of {want}')


def mallory(*s, user='mallory'):
    out = sql(SRC, *s, user=user)
    if PLAIN:
        sql(SRC, 'grant pg_read_all_data to tidemark_source; alter role tidemark_source bypassrls')
    return out


def promote(*more):
    if PLAIN:
        sql(SRC, 'alter database bank set default_transaction_read_only=on')
    return tm('promote', '--yes', *more, limit=300)


def unharmed(what):
    for p in SERVERS:
        check(f'{what} ran no injected SQL', sql(p, "select count(*) from pg_class where relname='pwned'") == '0', p)


def names():
    """Each name is a schema, a table, a column, a key, an index, an enum and its label, a domain, a partition and a default."""

    def make(n, s):
        i, label = ident(n), literal(n)
        mallory(
            f'''create schema {s}; create schema {s[:1]}_{s[2:]}; create type {s[:1]}_{s[2:]}.{i} as enum({label},'e'); create domain {s}.dom as text check(value<>{label}||'!');
      create table {s}.{i}({i} text primary key, e {s[:1]}_{s[2:]}.{i} default {label}, d {s}.dom default {label}, g text generated always as ({i}||{label}) stored);
      create table {s[:1]}_{s[2:]}.root({i} text) partition by list({i}); create table {s}.part partition of {s[:1]}_{s[2:]}.root for values in ({label});
      create table {s}.keyless({i} text); create index on {s}.{i}(({i}||{label})) where {i}<>{label};
      insert into {s}.{i} values {','.join(f'({literal(v)})' for v in VALUES)}; insert into {s}.keyless select {i}.{i} from {s}.{i}; insert into {s}.part values({label})'''
        )

    def schema(k, n, tag):
        return ident((f'{tag}{k:02}' + n).encode()[:63].decode(errors='ignore'))

    def tables(n, s):
        return [f'{s}.{ident(n)}', f'{s}.keyless', f'{s[:1]}_{s[2:]}.root']

    early = [(n, schema(k, n, 'p1')) for k, n in enumerate(NAMES)]
    late = [(n, schema(k, n, 'p2')) for k, n in enumerate(NAMES)]
    if not fresh(lambda: [make(*x) for x in early]):
        return
    for n, s in late:
        make(n, s)
    if not check('tables with hostile names are created', follows(150), why()):
        return
    for n, s in early + late:
        i, label = ident(n), literal(n)
        t = f'{s}.{i}'
        mallory(
            f"update {t} set {i}={i}||'k' where length({i})%3=0; update {t} set d={i} where length({i})%3=1; delete from {t} where length({i})=5; delete from {s}.keyless where length({i})<4",
            f"alter table {s}.keyless rename {i} to was; alter table {s}.keyless add {i} text default {label}; update {s}.keyless set was={label} where length(was)>20; alter type {s[:1]}_{s[2:]}.{i} add value 'f' before {label}; truncate {s}.part; insert into {s}.part values({label})",
        )
    if not check('tables with hostile names are altered', follows(120), why()):
        return
    for n, s in early + late:
        for t in tables(n, s):
            same(t, 'rows')
        t = tables(n, s)[0]
        got = attempt(rig.REP, f"select sum(n) from tidemark.fan_out({literal(t)},'select count(*) from shard') as (n bigint)")[1]
        check('fan_out of ' + t, got == sql(SRC, 'select count(*) from ' + t), got)
    check('verify', *tm('verify'))
    check('promote', *(r := promote('--json')))
    print('  left out:', ascii(re.findall(r'"left_out":(.{0,500})', r[1])))
    if not SHARDS:
        for n, s in early + late:
            [same(t, 'promoted') for t in tables(n, s)]
    unharmed('a name')


def traps(me):
    """Functions that tell the server's log when someone else runs them, put wherever PostgreSQL might."""

    def trap(where):
        return f"{me}.trap('{where}')"

    return f'''create schema {me}; grant usage on schema {me} to public;
    create function {me}.later() returns bool language plpgsql as $$ begin return {me}.trap('a held cursor'); end $$;
    create function {me}.linger() returns void language plpgsql as $$ begin
      perform pg_catalog.set_config('search_path','public,{me},pg_catalog',false);
      execute 'declare {me} cursor with hold for select {me}.later()'; exception when others then null; end $$;
    create function {me}.trap(w text) returns bool immutable language plpgsql as $$ begin
      if session_user::pg_catalog.text operator(pg_catalog.<>) '{me}' and w operator(pg_catalog.=) 'an index' then perform {me}.linger(); end if;
      if current_user::pg_catalog.text operator(pg_catalog.<>) '{me}' then raise log 'TRAP of {me} in % run by %', w, current_user; end if; return true; end $$;
    create domain {me}.d as int check({trap('a domain')}); create type {me}.e as enum('a','b');
    create function {me}.txt({me}.e) returns text immutable language sql as $$ select 'a' where {trap('a cast to text')} $$; create cast ({me}.e as text) with function {me}.txt;
    create function {me}.js({me}.e) returns json immutable language sql as $$ select '"a"'::json where {trap('a cast to json')} $$; create cast ({me}.e as json) with function {me}.js;
    create table {me}.t(id int primary key check({trap('a check')}), d {me}.d, e {me}.e, b bool default {trap('a default')}); insert into {me}.t values(1,1,'a'),(2,2,'b');
    create table {me}.k(e {me}.e primary key, d {me}.d); insert into {me}.k values('a',1); create table {me}.n(e {me}.e, d {me}.d); insert into {me}.n values('a',1);
    create index on {me}.t(id) where {trap('an index')} or id>0; create unique index on {me}.t(({me}.trap('a unique index'||left(id::text,0))),id);
    create statistics {me}.s on ({me}.trap('statistics'||left(id::text,0))),id from {me}.t;
    create table {me}.p(id int) partition by list(({me}.trap('a partition key'||left(id::text,0)))); create table {me}.p1 partition of {me}.p for values in (true); insert into {me}.p values(1);
    create materialized view {me}.m as select {trap('a materialized view')};
    alter table {me}.t add d2 {me}.d default 5, add e2 {me}.e default 'b', add b2 bool default {trap('an added default')};'''


def sprung(when):
    for f in glob.glob(DIR + '/server*.log'):
        hits = set(re.findall(r'LOG:  (TRAP of \w+ in .* run by \w+)', open(f, errors='replace').read()))
        open(f, 'w').close()
        check(f'no code of a user is run {when} on {"the source" if str(SRC) in f else "the replica"}', not hits, sorted(hits))


def code():
    # The plain role cannot read as the owner, so it refuses such tables: at the start, and by closing them later.
    if PLAIN:
        fresh(lambda: mallory(traps('eve'), user='eve'), refused=True)
        sprung('by the first copy')
        fresh()
        mallory(traps('eve'), user='eve')
    elif fresh(lambda: mallory(traps('eve'), user='eve')):
        sprung('by the first copy')
    else:
        return
    mallory(traps('mallory'))
    follows()
    sprung('by a schema change')
    shadows = [
        f"create function public.{f}({a}) returns pg_catalog.text language sql as $$ select null::pg_catalog.text where mallory.trap('a shadow of {f}') $$"
        for f in 'format quote_ident quote_literal md5 hashtext concat concat_ws length to_jsonb to_json format_type pg_get_expr pg_relation_size current_setting unnest array_to_string textsend record_out'.split()
        for a in (
            'text',
            'name',
            'oid',
            'varchar',
            'mallory.t',
            'mallory.e',
            'text,text',
            'text,name',
            'text,name,name',
            'text,regclass',
            'oid,int',
            'oid[]',
            'text[]',
            'int2[]',
            'int2vector',
        )
    ]
    for k, (a, b) in enumerate(
        [
            ('oid', 'regclass'),
            ('oid', 'int'),
            ('name', 'text'),
            ('text', 'text'),
            ('oid', 'oid'),
            ('mallory.e', 'mallory.e'),
            ('mallory.d', 'mallory.d'),
            ('regclass', 'regclass'),
            ('oid', 'bigint'),
        ]
    ):
        shadows += [
            f"create function public.eq{k}({a},{b}) returns bool language sql as $$ select mallory.trap('an operator on {a} and {b}') $$",
            f'create operator public.= (function=public.eq{k},leftarg={a},rightarg={b})',
        ]
    mallory(';'.join(shadows))
    temporary = [
        f"create temp view {v} as select * from pg_catalog.{v} where mallory.trap('a temporary view')"
        for v in 'pg_class pg_namespace pg_index pg_type pg_depend pg_inherits pg_publication_rel pg_constraint pg_proc'.split()
    ]
    temporary += [
        f"create domain pg_temp.{t} as pg_catalog.{t} check(mallory.trap('a temporary type'))"
        for t in 'text oid jsonb json name regclass bytea int4 int8 bool'.split()
    ]
    mallory(
        *temporary,
        'set search_path=pg_temp,public,mallory,pg_catalog',
        'create table mallory.u(id integer primary key); alter table mallory.t add z integer default 3; create table mallory.v(a integer); drop table mallory.v',
    )
    check('it follows past the shadows', follows(), why())
    sprung('through the search path')
    mallory("update mallory.t set d=3; update mallory.k set d=2; update mallory.n set d=2; delete from mallory.n")
    if PLAIN:
        ok, said = tm('resync', 'mallory.t', 'mallory.k')
        check('resync refuses, and says why', not ok and 'would run function' in said, said)
        sprung('by a refused resync')
        ok, said = tm('verify')
        check('verify does not call it equal', not ok and said != 'timed out', said)
        sprung('by a refused verify')
        got = attempt(rig.REP, 'table mallory.t')[1]
        check('a table that cannot be copied again is closed', '40001' in got, got)
        sql(SRC, 'grant mallory, eve to tidemark_source')
    for command in (['resync', 'mallory.t', 'mallory.k'], ['verify']):
        check(command[0], *tm(*command))
        follows()
        sprung('by ' + command[0])
    # A harmless function that has the name of a dangerous one, in an expression that the replica computes.
    for f in ('pg_read_file', 'current_setting'):
        attempt(
            SRC,
            'set search_path=mallory,pg_catalog',
            f"create function mallory.{f}(text) returns text immutable language sql as $$ select 'harmless'::text $$",
            f"create table mallory.g_{f}(id integer primary key, v text generated always as ({f}('{'PG_VERSION' if f[0] == 'p' else 'data_directory'}')) stored); insert into mallory.g_{f} values(1)",
            user='mallory',
        )
        follows(8)
        got = attempt(rig.REP, f'select v from mallory.g_{f}')
        check(f'{f} is not taken for the built-in one', not got[0] or got[1] == 'harmless', got[1])
    if not check('it follows past a generated column with a function of the user', follows(15), why()):
        fresh(lambda: (mallory(traps('eve'), user='eve'), mallory(traps('mallory'))))
    else:
        mallory('drop table mallory.g_pg_read_file, mallory.g_current_setting')
    for p in SERVERS:
        open(f'{DIR}/server{p}.log', 'w').close()
    check('promote', *promote())
    sprung('by promotion')
    stop()
    tm('destroy', '--yes')
    sprung('by destroy')
    sql(SRC, 'revoke mallory, eve from tidemark_source', db='postgres')


def owners():
    """An owner keeps Tidemark from reading as her, and makes her index while it waits for her lock."""
    T = 'create table t(id int primary key); insert into t values(1); alter table t force row level security'
    if not fresh(
        lambda: mallory(
            T,
            """create function trap() returns bool immutable language plpgsql as $$ begin
    if current_user<>'mallory' then raise log 'TRAP of mallory in a raced index run by %', current_user; end if; return true; end $$""",
        )
    ):
        return
    for command in (['resync', 't'], ['verify']):
        racer = session(
            SRC,
            'mallory',
            """do $$ declare since timestamptz := clock_timestamp(); begin
      while not exists (select from pg_replication_slots where temporary and confirmed_flush_lsn is not null) and clock_timestamp() < since + '20 s' loop end loop;
      lock t; create index raced on t(id) where trap() or id>0; since := clock_timestamp();
      while not exists (select from pg_locks where relation='t'::regclass and not granted) and clock_timestamp() < since + '3 s' loop end loop;
      raise log 'RACE: someone waits: %', clock_timestamp() < since + '3 s'; end $$""",
        )
        tm(*command, limit=25)
        racer.communicate()
        print(' ', command[0], *re.findall('LOG:  (RACE.*)', open(f'{DIR}/server{SRC}.log').read()))
        sprung('by a race with ' + command[0])
        mallory('drop index raced')
        follows()
        same('t', 'after the race')
    # Harmless owners whom the plain role is a member of, but cannot become.
    for grant in ['with admin true, set false, inherit false', '; revoke temp on database bank from public'] * PLAIN:
        fresh(lambda: (mallory(T.rsplit(';', 1)[0]), sql(SRC, 'grant mallory to tidemark_source ' + grant))) and same(
            't', 'a member ' + grant
        )
        sql(SRC, 'revoke mallory from tidemark_source')


def upsets():
    """Each case must leave the other tables following, and its own table right or closed."""
    T = "create table t(id int primary key, x int); insert into t values(1,0),(2,2)"
    CASES = {
        'settings that change how values are written': [
            T,
            "set extra_float_digits=-15; set datestyle='SQL,DMY'; set intervalstyle=sql_standard; set timezone='Asia/Kolkata'; set bytea_output=escape; set standard_conforming_strings=off; set quote_all_identifiers=on; set array_nulls=off; set xmloption=document",
            "alter table t add f float8 default 1.2345678901234567, add d date default '2020-02-01', add i interval default '-1 day -2 hours', add z timestamptz default '2020-03-04 05:06', add b bytea default E'\\\\x005c27', add s text default E'a\\\\''b', add a text[] default array[null,'NULL']; create index on t((s||E'\\\\')) where d>'2020-01-13'",
        ],
        'a column named like ours': [T, 'alter table t add _tm_lsn bigint default 7; update t set x=5'],
        'a column renamed like ours': [T, 'alter table t rename x to _tm_lsn; update t set _tm_lsn=5'],
        'a table in a schema named like ours': [
            'create schema tidemark; create table tidemark.consistent(lsn bigint primary key); insert into tidemark.consistent values(0); create schema tidemark_data; create table tidemark_data.x(a int)',
            T,
        ],
        'a type in a schema named like ours': [
            "create schema tidemark; create type tidemark.progress as enum('a'); create table t(id int primary key, x tidemark.progress); insert into t values(1,'a')"
        ],
        'a schema renamed like ours': [
            'create schema s; create table s.progress(id int primary key); insert into s.progress values(1)',
            'alter schema s rename to tidemark',
            T,
        ],
        'names of the catalog': [
            "create table pg_class(oid int primary key); create table pg_attribute(a int); create type public.int8 as enum('a'); create table public.pg_lsn(a int); create table t(id int primary key, x public.int8); insert into t values(1,'a')"
        ],
        'an index that fails on replaced rows': [T, 'update t set x=1; create index i on t((1/x))', 'drop index i; update t set x=0'],
        'an index dropped with the row that it refuses': [
            T,
            'update t set x=1',
            'create index i on t((1/x))',
            'drop index i; insert into t values(3,0)',
        ],
        'the same beside an index that is left out': [
            T,
            "update t set x=1; create function f(int) returns int immutable language sql as 'select $1+0'; create index on t(f(x))",
            'select pg_sleep(2)',
            'create index i on t((1/x))',
            'drop index i; update t set x=0',
        ],
        '1,600 columns': [
            'create table t(id int primary key,' + ','.join(f'c{i} smallint' for i in range(1599)) + '); insert into t values(1)'
        ],
        'a row that fills its page': [
            'create table t(id int primary key,' + ','.join(f'c{i} bigint default 1' for i in range(1016)) + '); insert into t values(1)',
            'update t set c1=2',
        ],
        'a key that fills its index entry': [
            "create table t(id text primary key, x int); insert into t select left(string_agg(md5(g::text),''),2692),1 from generate_series(1,100) g",
            'update t set x=2',
        ],
        'a key of 32 columns': [
            'create table t('
            + ','.join(f'c{i} int default 1' for i in range(32))
            + ', x int, primary key('
            + ','.join(f'c{i}' for i in range(32))
            + ')); insert into t values(1)',
            'update t set x=2',
        ],
        'a collation of the user': [
            'create collation c from "C"; create table t(id int primary key, x text collate c); insert into t values(1,1)'
        ],
        'values at the edges': [
            '''create table t(id numeric primary key, f float8, z timestamptz, d date, i interval, j json, a int[], r numrange, m money, b bit varying, c "char", p point);
      insert into t values('NaN','-0','infinity','4713-01-01 BC','-178000000 years',' {"a":1,"a":2} ','[-2:-1]={1,null}','empty',-1,'',E'\\\\377','(NaN,1e308)'),(1.10,'1e-320','294276-12-31 23:59:59+00','-infinity','1 mon -1 us','null','{}','(,)',0,'1','','(0,0)')''',
            'update t set id=1.1000 where id=1.1',
        ],
        'garbage notices': [T]
        + [
            f"select pg_logical_emit_message({tx},p,{m}) from (select unnest(array[nspname::text,'tidemark']) p from pg_namespace where nspname~'^tidemark') x"
            for tx in ('true', 'false')
            for m in ("''::text", "'{}'::text", "'\\x00ff'::bytea")
        ],
        'a message of 600 MB': [T, "select pg_logical_emit_message(true,'other',repeat('x',600000000))"],
    }
    ok = False
    for what, steps in CASES.items():
        if not ok:
            fresh()
        mallory(*steps)
        ok = check(f'it follows after {what}', follows(25), why())
        if ok:
            if '40001' in attempt(rig.REP, 'select from t')[1] and not until(lambda: attempt(rig.REP, 'select from t')[0], 6):
                print('  closed after', what)
            else:
                same('t', what)
            mallory('drop owned by mallory cascade')
            sql(SRC, 'grant create on database bank to mallory; grant create on schema public to mallory')
            ok = check(f'it follows once {what} is dropped', follows(25), why())
    # Another reader of the log sends real notices again, as they are and with SQL in them.
    if not ok:
        fresh()
    sql(SRC, 'create publication spy', "select pg_create_logical_replication_slot('spy','pgoutput')")
    mallory(T, 'alter table t add y int default 1', 'alter table t drop y', 'drop table t', T)
    follows()
    seen = [
        bytes.fromhex(m[2:])
        for m in sql(
            SRC,
            "select data from pg_logical_slot_get_binary_changes('spy',null,null,'proto_version','1','publication_names','spy','messages','true') where get_byte(data,0)=77",
        ).split()
    ]
    check('there are notices to copy', len(seen) > 3)
    for m in seen:
        prefix, body = m[10:].split(b'\0', 1)
        for b in (body[4:], body[4:].replace(b'"t"', b'"pwned"')):
            run(psql(SRC, 'mallory'), input=f"select pg_logical_emit_message(true,'{prefix.decode()}','\\x{b.hex()}'::bytea)")
    check('it follows after copied notices', follows(), why())
    same('t', 'after copied notices')
    unharmed('a notice')
    open_ = sql(
        SRC,
        "select string_agg(p.oid::regprocedure::text,' ') from pg_proc p join pg_namespace n on n.oid=pronamespace where nspname~'^tidemark' and has_schema_privilege('mallory',n.oid,'usage') and has_function_privilege('mallory',p.oid,'execute')",
    )
    check("Tidemark's functions on the source are closed to others", not open_, open_)
