#!/usr/bin/env python3
"""Drains a backlog into a replica and a standby whose tables are not in memory.

    cold.py [OPTION OF ./tidemark bench]...

From when the backlog is built until it has drained, it keeps dropping the files of all servers but the source from the kernel's cache.
"""
import contextlib
import os
import pathlib
import subprocess
import sys
import tempfile
import threading

BENCH = """./tidemark bench --source postgres --peers physical --phases queued --keys uniform --size 5 --backlog 100000
--set-source shared_buffers=64MB --set-replica shared_buffers=64MB"""


def evict(folder: pathlib.Path) -> None:
    for slots in folder.glob("*/data/pg_replslot"):
        for path in [] if any(slots.iterdir()) else slots.parent.glob("base/*/*"):
            with contextlib.suppress(OSError), open(path, "rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def keep_evicting(folder: pathlib.Path, drained: threading.Event) -> None:
    while not drained.wait(0.2):
        evict(folder)


with tempfile.TemporaryDirectory() as data:
    os.chmod(data, 0o755)
    bench = subprocess.Popen(BENCH.split() + sys.argv[1:], env=os.environ | {"TIDEMARK_TMPDIR": data},
                             stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    drained = threading.Event()
    for line in bench.stdout or ():
        print(line, end="", flush=True)
        if "building a backlog" in line:
            drained = threading.Event()
            threading.Thread(target=keep_evicting, args=(pathlib.Path(data), drained), daemon=True).start()
        elif "comparing every row" in line:
            drained.set()
    sys.exit(bench.wait())
