#!/usr/bin/env python3
"""docs/batches.md: "Before the old one leaves, and before the verdict, the new one reads those batches back from its disk." "No fault drops" a saved batch.

A saved batch of twenty flows of 2 MB is rerouted from host 3 to host 4, where a client reads it. Its sources are gone. Some blocks then rot on host 4's device, and the coflow is sealed. The read-back must
find that, while host 3 has a sound copy. It is served from the page cache, so the coflow completes and host 3 deletes its copy. Once the pages are evicted, reads give `data_lost`, though no host has failed.
`--leave` has host 3 leave in place of the seal. `--control` evicts the pages first. It needs root and a loop device.
"""

import collections
import mmap
import os
import sys
import time

from addressed import Site
from device import Image
from rig import finish
from streams import Stream

FORMER, HEIR = 3, 4
FLOWS = [os.urandom(2_000_000) for _ in range(20)]


def evict():
    for path in c.segments("data", HEIR):
        with open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def reads():
    got = ((stream.read(HEIR, 0, index), data) for index, data in enumerate(FLOWS))
    words = (
        "ok" if it == data else it if isinstance(it, str) else "wrong bytes"
        for it, data in got
    )
    return dict(collections.Counter(words))


with Site(5) as c:
    c.found(only=[])
    disk = Image(c.dir + "/image", c.home(HEIR) + "/data")
    for host in range(5):
        c.start(host)
    assert c.settled()
    stream, paths = Stream(c), [c.file(str(n), it) for n, it in enumerate(FLOWS)]
    stream.add(0, [(n % 2, FORMER, path) for n, path in enumerate(paths)])
    assert stream.fate(0) == "saved"
    for path in paths:
        os.unlink(path)
    stream.call("PUT", "/reroutes/0", {"receivers": [{"from": FORMER, "to": HEIR}]})
    assert reads() == {"ok": 20}
    time.sleep(3)
    assert reads() == {"ok": 20}
    with open(disk.path, "r+b") as file, mmap.mmap(file.fileno(), 0) as image:
        for at in {
            image.find(it[n : n + 16]) for it in FLOWS for n in (1000, 1_500_000)
        } - {-1}:
            image[at] ^= 1
    if "--control" in sys.argv:
        evict()
    if "--leave" in sys.argv:
        assert c.command(FORMER, "leave", seconds=40)
        c.kill(FORMER)
        step = f"host {FORMER} has left"
    else:
        step = "the coflow is " + stream.finish()
    time.sleep(3)
    evict()
    after = reads()
    disk.detach()
finish(after == {"ok": 20}, f"{step}, and the flows read {after}")
