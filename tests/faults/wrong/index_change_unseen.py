#!/usr/bin/env python3
"""A read gives one whole version of the source, and a source that is replaced while receivers have old bytes fails the
coflow. A map's output is committed again, data and then index, each by a rename. The submission falls between the two, and the index
is replaced while the bytes are on their way. The coflow must fail, or give one run's partitions. With `--control` the index
comes first. With `--swap` both files change in one atomic step, a link to their directory, which races with each of many submissions."""

import os
import random
import struct
import sys
import threading
import time

from rig import MIB, Cluster, finish

SWAP = "--swap" in sys.argv
UNIT = 100 if SWAP else 16 * MIB
RUNS = [[b"a" * UNIT, b"b" * 3 * UNIT], [b"A" * 3 * UNIT, b"B" * UNIT]]


def commit(run, *names):
    first, second = RUNS[run]
    files = {
        "data": first + second,
        "index": struct.pack(">3Q", 0, len(first), len(first + second)),
    }
    return [c.file("run-%d/%s" % (run, name), files[name]) for name in names]


def submit(directory):
    sender = {"host": 0, "path": directory + "/data", "index": directory + "/index"}
    return c.submit(
        0,
        {"shuffles": [{"senders": [sender], "receivers": [{"host": 1}, {"host": 2}]}]},
    )[0]


def partitions(url):
    end = c.outcome(0, url, 20)
    return end, [
        c.call(1 + n, "GET", "%s/flows/0/%d" % (url, n))[1] for n in (0, 1)
    ] if end == "complete" else None


def point_at(run, delay=0):
    os.symlink("run-%d" % run, c.root + "/link")
    time.sleep(delay)
    os.rename(c.root + "/link", c.root + "/current")


with Cluster(3) as c:
    c.boot()
    order = ["index", "data"] if "--control" in sys.argv else ["data", "index"]
    old, new = commit(0, *order), commit(1, *order)
    if SWAP:
        until, tries = time.time() + 90, 0
        while time.time() < until:
            tries += 1
            point_at(0)
            swap = threading.Thread(target=point_at, args=(1, random.uniform(0, 0.001)))
            swap.start()
            url = submit(c.root + "/current")
            swap.join()
            end, got = partitions(url)
            c.call(0, "DELETE", url)
            if got and got not in RUNS:
                break
        end += " at try %d" % tries
    else:
        os.rename(new[0], old[0])
        url = submit(c.root + "/run-0")
        os.rename(new[1], old[1])
        end, got = partitions(url)
shown = [
    {chr(byte): part.count(byte) for byte in b"abAB" if byte in part}
    for part in got or []
]
finish(not got or got in RUNS, "the coflow is %s, with partitions %s" % (end, shown))
