"""A small installation on loopback to attack: rig.py is imported by breakin.py, which explains the arguments."""
import os
import shutil
import signal
import subprocess as sp
import sys
import time

KIT, DIR, PORT, KIND = sys.argv[1], sys.argv[2], int(sys.argv[3]), sys.argv[4]
SECRET = 'hunter2xyzzy'
SHARDS, PLAIN = KIND == 'shards', KIND == 'plain'
SRC, REP, SPARE, COPIES, PAGE = PORT, PORT + 1, PORT + 2, [PORT + 3, PORT + 4], PORT + 9
SERVERS = [SRC, REP] + ([SPARE] + COPIES if SHARDS else [])
CONF, AS = DIR + '/c.toml', 'setpriv --reuid postgres --regid postgres --clear-groups'.split()
TM = [os.environ.get('AUDIT_JAVA', 'java'), f'@{KIT}/jvm.options', '-Xmx512m', '-cp', KIT + '/lib/*', 'tidemark.lab.Lab']
servers, nodes, tally = {}, [], [0, 0]


def ident(s):
    return '"' + s.replace('"', '""') + '"'


def literal(s):
    return "E'" + s.replace('\\', '\\\\').replace("'", "''") + "'"


def run(c, limit=120, **k):
    try:
        r = sp.run(c, stdout=sp.PIPE, stderr=sp.STDOUT, timeout=limit, text=True, errors='replace', **k)
        return r.returncode == 0, r.stdout.strip()
    except sp.TimeoutExpired:
        return False, 'timed out'


def psql(port, user, db='bank'):
    return [
        'psql',
        '-XqAt',
        '-v',
        'ON_ERROR_STOP=1',
        '-v',
        'VERBOSITY=verbose',
        f"host=127.0.0.1 port={port} user={user} dbname={db} client_encoding=utf8 password={SECRET if user[:8] in ('postgres', 'tidemark') else 'p'}",
    ]


def attempt(port, *sql, user='postgres', db='bank'):
    return run(psql(port, user, db) + [x for s in sql for x in ('-c', s)])


def sql(port, *s, **k):
    ok, out = attempt(port, *s, **k)
    if not ok:
        raise RuntimeError(out[:400])
    return out


def session(port, user, text):
    p = sp.Popen(psql(port, user), stdin=sp.PIPE, stdout=sp.DEVNULL, stderr=sp.DEVNULL, text=True)
    p.stdin.write(text + ';\n')
    p.stdin.flush()
    time.sleep(0.5)
    return p


def tm(*a, **k):
    return run(TM + list(a) + ['--config', CONF], **k)


def check(what, ok, detail=''):
    tally[not ok] += 1
    if not ok:
        print('FAILED', ascii(what)[1:-1], ascii(str(detail))[1:600], flush=True)
    return ok


def until(test, seconds):
    end = time.time() + seconds
    while not test():
        if time.time() > end:
            return False
        time.sleep(0.2)
    return True


def server(port):
    # A source on 15 leaves generated columns to the replica, so the kind "super" has one.
    b = '/usr/lib/postgresql/15/bin' if port == SRC and KIND == 'super' else DIR + '/pg/bin'
    d = f'{DIR}/db{port}'
    if not os.path.exists(d):
        os.mkdir(d)
        shutil.chown(d, 'postgres')
        run(
            AS
            + [b + '/initdb', '-D', d, '-U', 'postgres', '-A', 'scram-sha-256', '--pwfile', DIR + '/pw', '-E', 'UTF8', '--locale=C', '-N']
        )
    servers[port] = sp.Popen(
        AS
        + [b + '/postgres', '-D', d, '-p', str(port), '-k', '', '-h', '127.0.0.1', '-c', 'wal_level=logical', '-c', 'max_connections=200'],
        stderr=open(f'{DIR}/server{port}.log', 'a'),
        cwd='/',
    )
    until(lambda: attempt(port, 'select', db='postgres')[0], 30)


def halt(port):
    servers[port].send_signal(signal.SIGQUIT)
    servers.pop(port).wait()


def stop():
    while nodes:
        p = nodes.pop()
        p.kill()
        p.wait()


def start():
    for a in (
        [['node', '--name', f'n{i}'] + ['--listen', f'127.0.0.1:{PAGE}'] * (i == 0) for i in range(3)]
        if SHARDS
        else [['run', '--listen', f'127.0.0.1:{PAGE}']]
    ):
        nodes.append(sp.Popen(TM + a + ['--config', CONF], stdout=open(DIR + '/tidemark.log', 'a'), stderr=sp.STDOUT))


def follows(seconds=30):
    """Whether a new commit reaches readers in that time. It leaves the active head in REP."""
    global REP, SPARE
    n = sql(SRC, 'update public.beat set n=n+1 returning n')

    def seen():
        global REP, SPARE
        if SHARDS and attempt(SPARE, 'table public.beat')[0]:
            REP, SPARE = SPARE, REP
        return attempt(REP, 'select n from public.beat')[1] == n

    return until(seen, seconds)


def why():
    return ' '.join(tm('status')[1].split('\n')[:2])


def uri(port, user='postgres'):
    return f'"postgresql://{user}:{SECRET}@127.0.0.1:{port}/bank"'


def fresh(before=lambda: None, refused=False):
    """Empty databases and a new replicator. Mallory and Eve may create things on the source; only Mallory exists on the replica too."""
    stop()
    shutil.rmtree(DIR + '/data', ignore_errors=True)
    for p in SERVERS:
        until(
            lambda: attempt(
                p,
                'select pg_drop_replication_slot(slot_name) from pg_replication_slots',
                'drop database if exists bank with (force)',
                db='postgres',
            )[0],
            20,
        )
        sql(p, 'create database bank' + ' owner tidemark_replica' * (PLAIN and p != SRC), db='postgres')
    sql(
        SRC,
        'create table beat(id int primary key, n int); insert into beat values(1,0); grant create on database bank to mallory,eve; grant create on schema public to mallory,eve',
    )
    before()
    if PLAIN:
        assert run(psql(SRC, 'postgres'), input=tm('grants')[1])[0]
    start()
    if refused:
        return check('it refuses to copy', until(lambda: 'would run function' in open(DIR + '/tidemark.log').read(), 30))
    return check('the first copy', follows(120), why() if nodes[0].poll() is None else open(DIR + '/tidemark.log').read()[-500:])


def begin():
    os.makedirs(DIR + '/pg')
    run(['tar', 'xf', KIT + '/pg.txz', '-C', DIR + '/pg'])
    open(DIR + '/pw', 'w').write(SECRET)
    run(['chmod', '-R', 'a+rX', DIR])
    for p in SERVERS:
        server(p)
        sql(
            p,
            *[
                f"create role {r} login password '{SECRET if r[0] == 't' else 'p'}'"
                for r in ['tidemark_source', 'tidemark_replica', 'reader', 'mallory'] + ['eve'] * (p == SRC)
            ],
            'grant pg_signal_backend to tidemark_replica',
            db='postgres',
        )
    c = f'source = {uri(SRC, "tidemark_source" if PLAIN else "postgres")}\nchannels = 4\n'
    if SHARDS:
        c += f'[tls]\n[sites.main]\nheads = [{uri(REP)},{uri(SPARE)}]\nshards = [[{uri(COPIES[0])}],[{uri(COPIES[1])}]]\n'
        for i in range(3):
            c += f'[nodes.n{i}]\nport = {PORT + 10 + 10 * i}\ndata-dir = "data/n{i}"\nroles = ["coordination","queue","capture","gate","apply"]\n'
    else:
        c += f'replica = {uri(REP, "tidemark_replica" if PLAIN else "postgres")}\ndata-dir = "data"\n'
    os.remove(DIR + '/pw')
    open(CONF, 'w').write(c)
    os.chmod(CONF, 0o600)
    if SHARDS:
        tm('certs')


def end():
    stop()
    for p in list(servers):
        halt(p)
        shutil.rmtree(f'{DIR}/db{p}')
    for d in ('/pg', '/data'):
        shutil.rmtree(DIR + d, ignore_errors=True)
