#!/usr/bin/env python3
# Mechanism: the store's files
# Upgrades from c847ee3
"""Saved flows, empty ones included, are found without the journal once the upgrade has rewritten the segments of 0.3.0 ($TAGFLOW_OLD).

Under 0.3.0 a receiver saves eight empty flows and a full one, between coflows that are then released. It is upgraded, finishes the rewrite, and later
loses its journal. The sources are gone. With `--control` the new release runs from the start.
"""

import glob
import os
import sys
import time

import rig
from rig import MIB, Cluster, finish

NEW = rig.BINARY


def save(*sizes):
    data = [os.urandom(size) for size in sizes]
    paths = [c.file("source-%d" % n, it) for n, it in enumerate(data)]
    url = c.submit(0, {"flows": [{"from": 0, "to": 1, "path": it} for it in paths]})[0]
    assert c.outcome(0, url, 20) == "complete"
    list(map(os.unlink, paths))
    return url, data


def reads():
    flows = [
        (url + "/flows/0/%d" % n, it) for url, data in kept for n, it in enumerate(data)
    ]
    got = [(c.call(1, "GET", url, timeout=25)[1], it) for url, it in flows]
    return ["ok" if body == it else body["code"] for body, it in got]


def files(pattern):
    return set(glob.glob(c.home(1) + "/data/" + pattern))


with Cluster(4) as c:
    if "--control" not in sys.argv:
        rig.BINARY = os.path.abspath(os.environ["TAGFLOW_OLD"])
    c.boot()
    saved = [it for _ in range(4) for it in (save(MIB), save(0, 0))] + [save(MIB)]
    kept = saved[1::2] + [save(MIB)]
    for url, _ in saved[::2]:
        assert c.call(0, "DELETE", url)[0] == 200
    time.sleep(8)
    old, rig.BINARY = files("segment-[0-9]*"), NEW
    for host in range(4):
        c.kill(host)
        c.start(host)
    end = time.time() + 15
    while old & files("segment-[0-9]*") and time.time() < end:
        time.sleep(0.2)
    left = old & files("segment-[0-9]*")
    time.sleep(2)
    assert reads() == ["ok"] * 9
    c.kill(1)
    list(map(os.unlink, files("segment-journal-*")))
    c.start(1)
    got = reads()
finish(
    got == ["ok"] * 9,
    "with %d old segments left, eight empty flows and a full one give %s"
    % (len(left), got),
)
