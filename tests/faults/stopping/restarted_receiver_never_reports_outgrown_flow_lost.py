#!/usr/bin/env python3
# Mechanism: the store's files
"""A lost flow whose source has changed gives `data_lost`, and takes no room.
A source of two flows is rewritten so that each fits the quota, and both do not. The receiver loses its disk, and is killed while
it asks for them again (not with `--control`). The next reads must give `data_lost`, and not `unavailable`."""

import os
import shutil
import struct
import sys

from rig import MIB, Cluster, finish


def write(byte, length):
    index = c.file("index", struct.pack(">3Q", 0, length, 2 * length))
    return {"host": 0, "path": c.file("data", byte * 2 * length), "index": index}


with Cluster(6) as c:
    quota = "[limits]\ntenant_bytes = %d" % (90 * MIB)
    c.boot(lambda host, text: text.replace("[limits]", quota))
    shuffle = {"senders": [write(b"a", 1000)], "receivers": [{"host": 1}] * 2}
    url = c.submit(2, {"shuffles": [shuffle]})[0]
    assert c.outcome(2, url, 30) == "complete"
    write(b"b", 60 * MIB)
    c.kill(1)
    shutil.rmtree(c.home(1) + "/data")
    c.start(1)
    c.call(1, "GET", url + "/flows/0/0", timeout=0.02)
    if "--control" not in sys.argv:
        c.kill(1)
        c.start(1)
    answers = [c.call(1, "GET", url + "/flows/0/%d" % it)[1] for it in (0, 1)]
    codes = [it["code"] if isinstance(it, dict) else "bytes" for it in answers]
    stored = sum(os.stat(it).st_blocks * 512 for it in c.segments("data", 1))
finish(
    codes == ["data_lost"] * 2 and stored < 24 * MIB,
    "reads give %s, with %d bytes stored" % (codes, stored),
)
