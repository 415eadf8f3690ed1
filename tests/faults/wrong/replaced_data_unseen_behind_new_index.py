#!/usr/bin/env python3
"""No flow has data that was cut by another run's index, and a source that is replaced while receivers have old bytes fails the coflow.

A map's output is committed again in Spark's order, the index and then the data, each by a rename. The submission falls between the two, and the
data is replaced while its bytes are on their way. The coflow must fail, or give one run's partitions. A try counts only if the coflow went on for 20 ms
after the rename. With `--control` the data comes first, and the index is replaced on the way."""

import os
import struct
import sys
import time

from rig import MIB, Cluster, finish

UNIT = 2 * MIB
RUNS = [[b"a" * UNIT, b"b" * 3 * UNIT], [b"A" * 3 * UNIT, b"B" * UNIT]]
ORDER = ["data", "index"] if "--control" in sys.argv else ["index", "data"]


def commit(directory, run):
    first, second = RUNS[run]
    files = {
        "data": first + second,
        "index": struct.pack(">3Q", 0, len(first), len(first + second)),
    }
    return {
        name: c.file("%s-%d/%s" % (directory, run, name), data)
        for name, data in files.items()
    }


with Cluster(3) as c:
    c.boot()
    time.sleep(1)
    for attempt in range(40):
        old, new = commit(attempt, 0), commit(attempt, 1)
        os.rename(new[ORDER[0]], old[ORDER[0]])
        sender = {"host": 0, "path": old["data"], "index": old["index"]}
        url = c.submit(
            0,
            {
                "shuffles": [
                    {"senders": [sender], "receivers": [{"host": 1}, {"host": 2}]}
                ]
            },
        )[0]
        time.sleep(0.02)
        os.rename(new[ORDER[1]], old[ORDER[1]])
        began = time.time()
        end = c.outcome(0, url, 20)
        took = time.time() - began
        if end == "complete" and took > 0.02:
            got = [c.call(1 + n, "GET", "%s/flows/0/%d" % (url, n))[1] for n in (0, 1)]
            if got not in RUNS:
                shown = [
                    {chr(b): part.count(b) for b in b"abAB" if b in part}
                    for part in got
                ]
                finish(
                    False,
                    "try %d is complete %.0f ms after the rename, with partitions %s"
                    % (attempt, took * 1000, shown),
                )
        c.call(0, "DELETE", url)
finish(True, "no coflow of 40 completed with one run's data and the other's index")
