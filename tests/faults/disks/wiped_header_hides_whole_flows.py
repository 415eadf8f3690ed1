#!/usr/bin/env python3
# Mechanism: the store's files
"""With no journal, a wiped header must cost only the flows whose bytes were wiped.

Promise: CHANGELOG.md, "With no journal, a wiped header costs only the flows whose bytes were wiped, in segments of any release."

Steps: 30 small coflows complete one after another, and their sources are deleted. Nothing is released. The receiver is stopped,
the 48 bytes of some frames' headers are wiped, and it starts with no journal. In two rounds a single header of each segment
is wiped, and the flows are little-endian 64-bit row numbers from 1 up, or are empty. In the third they are random, and two
headers in a row are wiped.
Expected: every flow is read. With --control the flows are random, and a single header of each segment is wiped.
"""

import glob
import os
import struct
import sys
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, finish, new_id

CONTROL, SIZE, BLOCK, HEADER = "--control" in sys.argv, 24 << 10, 4096, 48


def row_numbers(size):
    return struct.pack(f"<{size // 8}q", *range(1, size // 8 + 1))


def save(c, data):
    path = c.file(new_id(), data)
    url = c.submit(1, {"flows": [{"from": 1, "to": 0, "path": path}]})[0]
    assert c.outcome(1, url, 30) == "complete"
    os.unlink(path)
    return url, data


def wipe_headers(path, count):
    with open(path, "r+b") as segment:
        data = segment.read()
        starts = range(0, len(data), BLOCK)
        frames = [at for at in starts if data.startswith(b"Tagflow1", at)]
        for at in frames[3 : 3 + count]:
            os.pwrite(segment.fileno(), bytes(HEADER), at)


def lost_by(content, count):
    with Cluster(3) as c, ThreadPoolExecutor(8) as pool:
        c.boot()
        saved = [save(c, content(SIZE)) for _ in range(30)]
        c.stop(0)
        for path in glob.glob(c.home(0) + "/data/segment-[0-9]*"):
            wipe_headers(path, count)
        for path in glob.glob(c.home(0) + "/data/segment-journal-*"):
            os.unlink(path)
        c.start(0)
        c.await_founding()
        ends = pool.map(lambda it: c.check(0, *it), saved)
        return [end for end in ends if end != "ok"]


rounds = {
    "row numbers": (row_numbers, 1),
    "empty": (lambda _: b"", 1),
    "two headers": (os.urandom, 2),
}
lost = {it: lost_by(*(os.urandom, 1) if CONTROL else rounds[it]) for it in rounds}
finish(not any(lost.values()), f"of 30 complete coflows each, reads fail with {lost}")
