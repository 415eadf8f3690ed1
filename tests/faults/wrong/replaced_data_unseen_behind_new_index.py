#!/usr/bin/env python3
"""No flow has data that was cut by another run's index, and a source that is replaced while receivers have old bytes fails the coflow.

A map's output is committed again in Spark's order, the index and then the data, each by a rename. The submission falls between the two, and the
data is replaced while its bytes are on their way. The coflow must fail, or give one run's partitions. A try counts only if the sender had over 1 MiB
left to read after the rename. With `--control` the data comes first, and the index is replaced on the way."""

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


def bytes_read():
    with open("/proc/%d/io" % c.daemons[0].pid) as counts:
        return int(counts.readline().split()[1])


def bytes_sent():
    """By anyone, over loopback."""
    with open("/proc/net/dev") as devices:
        return next(int(it.split()[1]) for it in devices if it.split()[0] == "lo:")


with Cluster(3) as c:
    c.boot()
    time.sleep(1)
    counted = 0
    for attempt in range(40):
        old, new = commit(attempt, 0), commit(attempt, 1)
        os.rename(new[ORDER[0]], old[ORDER[0]])
        sender = {"host": 0, "path": old["data"], "index": old["index"]}
        read, sent = bytes_read(), bytes_sent()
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
        # The sender reads the source once for its sum, and once to send it.
        left = min(8 * UNIT - (bytes_read() - read), 4 * UNIT - (bytes_sent() - sent))
        counted += left > MIB
        end = c.outcome(0, url, 20)
        if end == "complete" and left > MIB:
            got = [c.call(1 + n, "GET", "%s/flows/0/%d" % (url, n))[1] for n in (0, 1)]
            if got not in RUNS:
                shown = [
                    {chr(b): part.count(b) for b in b"abAB" if b in part}
                    for part in got
                ]
                finish(
                    False,
                    "try %d is complete, with %d bytes left at the rename and partitions %s"
                    % (attempt, left, shown),
                )
        c.call(0, "DELETE", url)
finish(
    counted >= 20,
    "%d tries of 40 counted, and none completed with one run's data and the other's index"
    % counted,
)
