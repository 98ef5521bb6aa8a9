#!/usr/bin/env python3
"""Prints when this machine, its disk or the network stalls by itself, to tell that from Tidemark's own waits.

  stalls.py FOLDER [HOST...]
"""
import os
import socket
import sys
import threading
import time


def watch(name, step):
    while True:
        began = time.time()
        step()
        time.sleep(0.02)
        took = time.time() - began - 0.02
        if took > 0.1:
            print(time.strftime("%T", time.gmtime(began)) + ("%.2f" % (began % 1))[1:], name, int(took * 1000), flush=True)


def pinger(host):
    link = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP)
    link.connect((host, 0))
    link.settimeout(1)

    def ping():
        try:
            link.send(b"\x08\x00\xf7\xff\x00\x00\x00\x00")
            while link.recv(100)[20] != 0:
                pass
        except OSError:
            pass

    return ping


def sync() -> None:
    os.pwrite(file, b"x", 0)
    os.fdatasync(file)


file = os.open(sys.argv[1] + "/stalls", os.O_CREAT | os.O_WRONLY)
steps = {"processor": lambda: None, "disk": sync}
steps.update({host: pinger(host) for host in sys.argv[2:]})
for each in steps.items():
    threading.Thread(target=watch, args=each).start()
