# The same under live load: several readers at once, each with its own walsender. See README.md.
import socket
import struct
import sys
import time

import multiprocessing as mp


def run(k, buf=16, mss=0, chunk=8192, behind=7, step=1):
    s = socket.socket()
    s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, buf << 10)
    if mss:
        s.setsockopt(6, 2, mss)
    s.connect(('127.0.0.1', 31900))
    b = b'\0\3\0\0user\0postgres\0replication\0database\0database\0postgres\0options\0-c wal_sender_timeout=0\0\0'
    s.sendall(struct.pack('!i', len(b) + 4) + b)

    def ready():
        d = b''
        while not d.endswith(b'Z\0\0\0\5I'):
            d += s.recv(9999)
        return d

    def Q(q):
        q = q.encode() + b'\0'
        s.sendall(b'Q' + struct.pack('!i', len(q) + 4) + q)

    d = ready()
    i = d.index(b'K\0\0\0\x0c')
    pid = struct.unpack('!i', d[i + 5:i + 9])[0]

    def cpu():
        return int(open(f'/proc/{pid}/schedstat').read().split()[0])

    Q(f'CREATE_REPLICATION_SLOT t{k} TEMPORARY LOGICAL pgoutput')
    ready()
    Q(f"START_REPLICATION SLOT t{k} LOGICAL 0/0 (proto_version '2', publication_names 'p')")
    t = time.time()
    c = cpu()
    d = b''
    sent = 0
    n = 0
    reads = 0
    worst = 0
    U = struct.Struct('!i').unpack_from
    s.settimeout(1)
    while time.time() - t < T:
        age = time.time() - sent
        if age < behind / 1e3:
            time.sleep((behind + step) / 1e3 - age)
        try:
            d += s.recv(chunk)
        except TimeoutError:
            continue
        reads += 1
        p = 0
        L = len(d)
        last = -1
        while p + 5 <= L:
            e = p + 1 + U(d, p + 1)[0]
            if e > L:
                break
            last = p
            p = e
            n += 1
        if last >= 0 and d[last] == 100:
            sent = struct.unpack_from('!q', d, last + (22 if d[last + 5] == 119 else 14))[0] / 1e6 + 946684800
            worst = max(worst, time.time() - sent)
        d = d[p:]
    return f'{(cpu()-c)/n/1e3*6.8/4.8:.2f} us/row  {n/6.8/T:.0f} tx/s reads/s {reads/T:.0f} worst {worst*1e3:.0f} ms'


V = eval(sys.argv[1])
T = int(sys.argv[2])


def f(k):
    return run(k, **V[k])


for v, r in zip(V, mp.Pool(len(V)).map(f, range(len(V)), 1)):
    print(v, r)
