# The CPU that a walsender needs for a backlog, by the way it is read. See README.md.
import socket
import struct
import sys
import time


def run(buf=0, mss=0, period=0, take=0, unix=0, pub='p', opt='', chunk=65536):
    s = socket.socket(socket.AF_UNIX) if unix else socket.socket()
    if buf:
        s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, buf << 10)
    if mss:
        s.setsockopt(6, 2, mss)
    s.connect('/tmp/.s.PGSQL.31900' if unix else ('127.0.0.1', 31900))
    b = b'\0\3\0\0user\0postgres\0replication\0database\0database\0postgres\0\0'
    s.sendall(struct.pack('!i', len(b) + 4) + b)
    d = b''
    while not d.endswith(b'Z\0\0\0\5I'):
        d += s.recv(9999)
    i = d.index(b'K\0\0\0\x0c')
    pid = struct.unpack('!i', d[i + 5:i + 9])[0]

    def cpu():
        return int(open(f'/proc/{pid}/schedstat').read().split()[0])

    q = f"START_REPLICATION SLOT s LOGICAL 0/0 (proto_version '2', streaming 'on', messages 'true', publication_names '{pub}'{opt})\0".encode()
    c = cpu()
    t = time.time()
    m = time.process_time()
    s.sendall(b'Q' + struct.pack('!i', len(q) + 4) + q)
    s.setblocking(not period)
    last = b''
    n = 0
    while True:
        got = 0
        if period:
            time.sleep(period / 1e3)
        try:
            while True:
                x = s.recv(chunk)
                got += len(x)
                last = (last + x[-300:])[-300:]
                if not period or (take and got >= take << 10):
                    break
        except BlockingIOError:
            pass
        n += got
        if b'FINISHED' in last or b'THEEND' in last:
            break
        if (
            pub in ('pu', 'p0')
            and time.time() - t > 0.3
            and not got
            and open(f'/proc/{pid}/stat').read().split()[2] == 'S'
            and cpu() == locals().get('pc')
        ):
            break
        pc = cpu()
    r = (cpu() - c) / 288e6
    m = (time.process_time() - m) / 0.288
    s.close()
    time.sleep(0.1)
    return r, m


V = eval(sys.argv[1])
R: list[list] = [[] for v in V]
for k in range(3):
    for v, r in zip(V, R):
        r.append(run(**v))
for v, r in zip(V, R):
    print(v, 'us/row', *[f'{x[0]:.2f}' for x in r], 'reader', f'{r[0][1]:.2f}')
