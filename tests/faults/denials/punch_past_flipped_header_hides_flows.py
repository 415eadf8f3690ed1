#!/usr/bin/env python3
"""After one flipped bit in a header, which a start mends, a release punches out the sound headers behind it.

Promise (B55; docs/storage.md): with a damaged or absent journal, a host finds its flows in the segments.
Steps: one bit flips in the first header of the largest segment. Every fourth coflow is released, and its space is
freed. The host then starts without its journal. --control releases nothing, and --sound flips nothing.
"""

import glob
import os
import sys
from collections import Counter

from pool import until
from rig import MIB, Cluster, finish


def taken(path):
    try:
        return os.stat(path).st_blocks
    except FileNotFoundError:
        return 0


with Cluster(4) as c:
    c.boot()
    files = lambda name: glob.glob(f"{c.home(1)}/**/segment-{name}", recursive=True)
    saved = [c.save(0, 1, 2 * MIB) for _ in range(12)]
    c.stop(1)
    segment = max(files("[0-9a-f]*"), key=taken)
    with open(segment, "r+b") as file:
        assert file.read(8) == b"Tagflow1"
        file.seek(0)
        file.write(b"T" if "--sound" in sys.argv else b"U")
    c.start(1)
    if "--control" not in sys.argv:
        blocks = taken(segment)
        for url, _ in saved[1::4]:
            c.call(0, "DELETE", url)
        del saved[1::4]
        until(lambda: taken(segment) < blocks, 20)
    c.stop(1)
    for journal in files("journal-*"):
        os.unlink(journal)
    c.start(1)
    got = Counter(c.check(1, *it) for it in saved)
finish(set(got) == {"ok"}, f"the reads give {dict(got)}")
