"""What a stranger can try at the ports and on the page, and what a user of the machine can see."""
import glob
import json
import re
import socket
import ssl
import struct
import threading

from rig import *

ZK = struct.pack('>iiqiqi', 45, 0, 0, 30000, 0, 16) + bytes(17)
BOOKIE = struct.pack('>i', 40) + bytes([2, 2, 0, 0]) + bytes(36)
UNAUTHORIZED = struct.pack('>i4Bi', 24, 2, 2, 0, 0, 102)
PROBES = [ZK, BOOKIE, b'ruok', b'conf', b'GET /status HTTP/1.1\r\nHost: localhost\r\n\r\n', struct.pack('>qqi', -65536, 1, 5) + b'a:1:2']
JUNK = (
    [os.urandom(n) for n in (1, 7, 300, 70000)]
    + [struct.pack('>i', n) + bytes(1000) for n in (-1, 2**31 - 1, 2**30, 2**27, 0)]
    + [b'\x16\x03\x01\xff\xff' + bytes(99), b'\xac\xed\x00\x05sr', b'A' * 3000000, struct.pack('>qqi', -65536, 1, 2**31 - 1)]
)


def context(pem=None, version=None):
    c = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    c.check_hostname = False
    c.verify_mode = ssl.CERT_NONE
    if pem:
        c.load_cert_chain(pem)
    if version:
        c.maximum_version = version
    return c


def talk(port, data, tls=None, wait=1):
    """The answer, b'' if the other side hung up, or None if it kept the connection open in silence."""
    got = b''
    try:
        with socket.create_connection(('127.0.0.1', port), wait + 2) as s:
            s = tls.wrap_socket(s) if tls else s
            s.sendall(data)
            s.settimeout(wait)
            while b := s.recv(65536):
                got += b
    except TimeoutError:
        return got or None
    except OSError:
        pass
    return got


def bookie(port, tls, first=b''):
    """Whether BookKeeper, which starts TLS on request, tells its free space after that request and a handshake."""
    request = (
        lambda op, field, body: struct.pack('>i', 11 + len(body)) + bytes([10, 6, 8, 3, 16, op, 24, op]) + field + bytes([len(body)]) + body
    )
    start, info = request(9, b'\xd2\x06', b''), request(8, b'\xca\x06', b'\x08\x03')
    got = b''
    try:
        with socket.create_connection(('127.0.0.1', port), 2) as s:
            if first:
                s.sendall(request(5, b'\xb2\x06', b'\n' + bytes([len(first)]) + first + b'\x12\x00'))
                s.recv(999)
            if tls:
                s.sendall(start)
                s.recv(999)
                s = tls.wrap_socket(s)
            s.sendall(info if tls or first else start + info)
            while b := s.recv(999):
                got += b
    except OSError:
        pass
    return b'\x18\x08\x10\x00' in got


def http(path, head='Host: localhost', method='GET'):
    return (
        talk(
            PAGE,
            f'{method} {path} HTTP/1.1\r\n{head}\r\nConnection: close\r\n\r\n'.encode(),
            context(DIR + '/certs/operator.pem') if SHARDS else None,
            4,
        )
        or b''
    ).decode(errors='replace')


def listening():
    mine = {os.readlink(f)[8:-1] for p in nodes for f in glob.glob(f'/proc/{p.pid}/fd/*') if os.path.exists(f)}
    return {
        int(line[1][-4:], 16): line[1][:-5]
        for f in ('tcp', 'tcp6')
        if os.path.exists('/proc/net/' + f)
        for line in map(str.split, open('/proc/net/' + f))
        if line[3] == '0A' and line[9] in mine
    }


def closed(s):
    try:
        s.settimeout(0.01)
        while s.recv(999):
            pass
    except TimeoutError:
        return False
    except OSError:
        pass
    return True


def strangers():
    stop()
    run(['mv', DIR + '/tidemark.log', DIR + '/earlier.log'])
    fresh()
    ports = listening()
    print('  ports:', *sorted(ports))
    other = DIR + '/other.pem'
    for p, address in ports.items():
        check(f'port {p} is on loopback', address.endswith('0100007F'), address)
    if SHARDS:
        os.mkdir(DIR + '/other')
        shutil.copy(CONF, DIR + '/other')
        run(TM + ['certs', '--config', DIR + '/other/c.toml'])
        other = DIR + '/other/certs/node-n0.pem'
        member = DIR + '/certs/operator.pem'
        check(
            'a member is answered, so these probes can tell',
            sum(bool(talk(p, m, context(member))) for p in ports for m in (ZK, PROBES[4])) >= 4,
        )
        queue = PORT + 11
        check('a member is answered by the queue', bookie(queue, context(member)))
        for who, how in {
            'no certificate': [context()],
            "another authority's": [context(other)],
            'TLS 1.2': [context(member, ssl.TLSVersion.TLSv1_2)],
            'no handshake': [None],
            'a claim': [None, b'tls'],
            'a claim of no check': [None, b'AuthDisabledPlugin'],
        }.items():
            check(f'the queue gives {who} no answer', not bookie(queue, *how))

    def attack(p):
        for who, tls in (
            [
                ('no TLS', None),
                ('no certificate', context()),
                ("another authority's", context(other)),
                ('TLS 1.2', context(member, ssl.TLSVersion.TLSv1_2)),
            ]
            if SHARDS
            else []
        ):
            for m in PROBES:
                got = talk(p, m, tls)
                check(f'port {p} gives {who} no answer to {m[:8]}', not got or got[:2] == b'\x15\x03' or got[:12] == UNAUTHORIZED, got)
        for m in JUNK * 3:
            talk(p, m, wait=0.1)

    ts = [threading.Thread(target=attack, args=[p]) for p in ports]
    [t.start() for t in ts]
    [t.join() for t in ts]
    check('it follows after garbage', follows(10), why())
    idle = {p: [] for p in ports}
    for p in ports:
        for i in range(60):
            try:
                s = socket.create_connection(('127.0.0.1', p), 1)
                idle[p].append(s)
                s.sendall([b'', b'\x16\x03\x01\x02\x00\x01', b'GET / HTTP/1.1\r\nX: '][i % 3 if SHARDS or p == PAGE else 0])
            except OSError:
                pass
    check('it follows beside idle connections', follows(10), why())
    check('the page answers beside them', ' 200 ' in http('/healthz'))
    check('status answers beside them', *tm('status'))
    time.sleep(13)
    for p in ports if SHARDS else [PAGE]:
        n = sum(not closed(s) for s in idle[p])
        check(f'port {p} has closed them within 13 s', n == 0, n)
    check(
        'no node has died or run out of memory',
        all(p.poll() is None for p in nodes) and 'OutOfMemory' not in open(DIR + '/tidemark.log').read(),
    )


def page():
    evil = '<img src=x onerror="document.title=\'pwn\'+\'ed\'"></script>\x1b[2J\n"'
    fresh(lambda: sql(SRC, f'create table {ident(evil)}(id int primary key)'))
    front = http('/')
    check('the page is served', ' 200 ' in front[:20], front)
    check('it has a content security policy', 'content-security-policy' in front.lower())
    check('it forbids sniffing', 'nosniff' in front)
    for path in [
        '/../c.toml',
        '/..%2f..%2fetc/passwd',
        '//etc/passwd',
        '/%2e%2e/jvm.options',
        '/../jvm.options',
        '/..\\x',
        '/tidemark/node/jvm.options',
        '/META-INF/MANIFEST.MF',
        '/%00',
        '/pause',
        '/promote',
        '/<script>x</script>',
    ]:
        got = http(path)
        check('no file or action at ' + path, ' 200 ' not in got[:20] and '<script>x' not in got, got)
    for q in ['lag=<script>x</script>', 'site=%3Cscript%3Ex', 'site=%0d%0aSet-Cookie:x', 'lag=-1', 'lag=' + '9' * 40 + 'h', '%', 'lag']:
        head = http('/readyz?' + q).split('\r\n\r\n')[0].lower()
        check(
            'nothing is reflected by ' + q,
            'set-cookie' not in head and ('text/html' not in head or ' 400 ' in head) and ' 500 ' not in head,
            head,
        )
    for m in 'POST PUT DELETE TRACE CONNECT'.split():
        got = http('/status', method=m)
        check(m + ' is refused', ' 200 ' not in got[:20], got[:60])
    got = http('/status', 'Host: evil.example\r\nOrigin: http://evil.example')
    check('no other origin is allowed', 'access-control' not in got.lower())
    if not SHARDS:
        check('a foreign Host, as after DNS rebinding, is refused on loopback', ' 200 ' not in got[:20], got[:40])
    at = COPIES if SHARDS else [REP]
    locks = [
        session(
            p,
            'postgres',
            f"set application_name={literal(evil)}; begin; do $$ declare t regclass; begin for t in select oid from pg_class where relname~'^current_' and relkind='r' loop execute 'lock '||t||' in share mode'; end loop; end $$",
        )
        for p in at
    ]
    sql(SRC, f'insert into {ident(evil)} select generate_series(1,50)')
    check('the status has the name', until(lambda: re.search('blocked by a lock.*onerror', http('/status'), re.S), 15))
    check('status sends no escape to the terminal', '\x1b[2J' not in tm('status', '--all')[1])
    check('nor does the log', '\x1b[2J' not in open(DIR + '/tidemark.log').read())
    check('the JSON parses', bool(json.loads(tm('status', '--json')[1].split('\n')[-1])))
    if not SHARDS and shutil.which('chromium'):
        dom = run(
            [
                'chromium',
                '--headless',
                '--no-sandbox',
                '--disable-gpu',
                f'--user-data-dir={DIR}/data/browser',
                '--virtual-time-budget=4000',
                '--dump-dom',
                f'http://127.0.0.1:{PAGE}/',
            ],
            60,
        )[1]
        check(
            'a browser shows the name as text',
            '&lt;img src=x' in dom and '<title>pwned' not in dom and not re.search(r'>[^<"]*<img src="x"', dom),
            dom[-300:],
        )
    [p.kill() for p in locks]


def secrets():
    fresh()
    seen = {
        ' '.join(c): tm(*c)[1] for c in (['status', '--all'], ['status', '--json'], ['plan', '--sql'], ['check'], ['verify'], ['grants'])
    }
    seen.update({p: http(p) for p in ('/status', '/metrics', '/')})
    seen['the process list'] = ''.join(open(f'/proc/{p.pid}/cmdline').read() for p in nodes)
    for bad in [
        f'postgresql://u:{SECRET}@127.0.0.1:{SRC}/bank',
        f'postgresql://u:{SECRET}@127.0.0.1:x/bank',
        f'postgresql://u:{SECRET}%zz@h/bank',
        f'postgresql://u:a/{SECRET}@h/bank',
        f'postgresql://u:a@{SECRET}@127.0.0.1:1/bank',
        f'postgres:/u:{SECRET}@h',
        f"password='{SECRET}",
        f'postgresql://h/bank?password={SECRET}&bad=1',
        f'mysql://u:{SECRET}@h/b',
    ]:
        seen['the error for ' + bad.replace(SECRET, 'PW')] = run(
            TM + ['check', '--source', bad, '--replica', bad], env={**os.environ, 'TIDEMARK_LOG': 'DEBUG'}
        )[1]
    for bad in (f'source = postgresql://u:{SECRET}@h/b', f'sorce = "postgresql://u:{SECRET}@h/b"'):
        seen['the error for ' + bad.replace(SECRET, 'PW')] = run(TM + ['check', '--config', '/dev/stdin'], input=bad)[1]
    halt(SERVERS[-1])
    time.sleep(4)
    seen['status with a server down'] = tm('status', '--all')[1] + http('/status')
    server(SERVERS[-1])
    follows(60)
    seen['promote'] = tm('promote', '--yes', '--json')[1]
    seen.update({os.path.basename(f): open(f, errors='replace').read() for f in glob.glob(DIR + '/*.log')})
    for where, text in seen.items():
        check('no password in ' + where, SECRET not in text, re.findall(f'.{{0,150}}{SECRET}', text)[:1])
    stranger = 'setpriv --reuid nobody --regid nogroup --clear-groups'.split()
    got = run(stranger + ['grep', '-rlsE', f'{SECRET}|PRIVATE KEY', DIR + '/data', DIR + '/certs'])[1]
    check('another user finds no password or key in the files', not got, got)
    got = run(stranger + ['find', DIR + '/data', '-type', 'f', '-readable', '-size', '+0'])[1]
    got = [line for line in got.split('\n') if line and 'denied' not in line]
    check('nor can read the queues', not got, got[:3])
