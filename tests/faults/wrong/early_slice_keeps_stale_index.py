#!/usr/bin/env python3
"""No flow has data that was cut by another run's index, and a source that is replaced while a receiver has old bytes fails the coflow.

A reducer's flow has a slice from each of two maps. The first map's output is committed again, data and then index, and the submission falls between
the two renames. The second comes 0.2 s later, while the flow is far from saved. The coflow must fail, or give one run's partition.
With `--control` that map is the flow's last."""

import os
import struct
import sys
import time

from rig import MIB, Cluster, finish

RUNS = [[b"a" * 1000, b"b" * 3000], [b"A" * 3000, b"B" * 1000]]


def commit(name, first, second):
    index = struct.pack(">3Q", 0, len(first), len(first + second))
    return [c.file(name + ".data", first + second), c.file(name + ".index", index)]


with Cluster(3) as c:
    c.boot()
    time.sleep(1)
    old, new = commit("old", *RUNS[0]), commit("new", *RUNS[1])
    large = commit("large", b"", bytes(128 * MIB))
    files = [large, old] if "--control" in sys.argv else [old, large]
    os.rename(new[0], old[0])
    slices = {"prefix": "", "files": files, "first": 1, "end": 2}
    url = c.submit(0, {"flows": [{"from": 0, "to": 1, "slices": slices}]})[0]
    time.sleep(0.2)
    os.rename(new[1], old[1])
    assert c.call(0, "GET", url)[1].get("flows_saved", 0) == 0
    end = c.outcome(0, url, 20)
    data = c.call(1, "GET", url + "/flows/0/0")[1] if end == "complete" else b""
got = {chr(byte): data.count(byte) for byte in b"abAB" if byte in data}
finish(
    end == "source_changed" or got in ({"b": 3000}, {"B": 1000}),
    "the coflow is %s, and reducer 1 has %s" % (end, got),
)
