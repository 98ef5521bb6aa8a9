#!/usr/bin/env python3
"""random_reads.py FILE: how many random pages a second the disk under a new file of 1 GB gives, by the reads in flight."""
import mmap
import multiprocessing
import os
import random
import sys
import time

PAGE = 8192
PAGES = 1 << 17
SECONDS = 2


def read(seed: int) -> int:
    file, page, pick = os.open(sys.argv[1], os.O_RDONLY | os.O_DIRECT), mmap.mmap(-1, PAGE), random.Random(seed)
    count, end = 0, time.monotonic() + SECONDS
    while time.monotonic() < end:
        os.preadv(file, [page], pick.randrange(PAGES) * PAGE)
        count += 1
    return count


if __name__ == "__main__":
    with open(sys.argv[1], "xb") as new:
        new.writelines([os.urandom(PAGE * 128)] * (PAGES // 128))
        os.fsync(new.fileno())
    for readers in (1, 4, 24, 96):
        with multiprocessing.Pool(readers) as pool:
            print(readers, "in flight:", sum(pool.map(read, range(readers), 1)) // SECONDS)
    os.remove(sys.argv[1])
