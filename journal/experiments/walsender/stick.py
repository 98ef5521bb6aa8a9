# Bursts of messages of many sizes into a small window: how often does TCP stick? Needs nothing but Linux.
import collections
import socket


import time
import random
import multiprocessing as mp


def trial(a):
    buf, mss, seed = a
    r = random.Random(seed)
    line = socket.create_server(('127.0.0.1', 0))
    s = socket.socket()
    s.setsockopt(1, socket.SO_RCVBUF, buf << 10)
    if mss:
        s.setsockopt(6, 2, mss)
    s.connect(line.getsockname())
    c, _ = line.accept()
    c.setsockopt(6, 1, 1)
    import threading

    worst = 0
    for k in range(60):
        size = r.choice([40, 130, 600, 1900, 1930, 4000, 7000, 20000])
        n = r.choice([20, 200, 2000]) if size < 5000 else 50

        def send():
            try:
                for i in range(n):
                    c.sendall(b'x' * size)
            except OSError:
                pass

        t = threading.Thread(target=send, daemon=True)
        t.start()
        got = 0
        slow = 0
        while got < n * size:
            if r.random() < 0.05:
                time.sleep(r.choice([0.001, 0.001, 0.008]))
            t0 = time.time()
            got += len(s.recv(8192))
            if time.time() - t0 > 0.18:
                slow += 1
                worst += 1
                if slow > 3:
                    s.close()
                    return 'stuck'
        t.join()
    return 'waits' if worst else 'ok'


for buf, mss in [(16, 0), (16, 5000), (12, 4000), (8, 2500)]:
    print(buf, mss, dict(collections.Counter(mp.Pool(8).map(trial, [(buf, mss, s) for s in range(32)]))), flush=True)
