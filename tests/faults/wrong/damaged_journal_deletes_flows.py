#!/usr/bin/env python3
# Mechanism: the store's files
"""Saved bytes are deleted only on proof of a release.

One bit flips early in the journal of a receiver with one disk. A complete flow, whose segment is whole and whose source has
been cleaned up, must still be readable. By default it lies behind the hole that a release left. With `--compacted` there is
no hole, and a compaction has moved it. `--control` flips the bit too, and releases nothing.
"""

import glob
import os
import sys
import time

from rig import MIB, Cluster, finish, new_id


def add(url, number, data):
    path = c.file("%s-%d" % (url[-12:], number), data)
    assert (
        c.call(
            0,
            "PUT",
            "%s/batches/%d" % (url, number),
            {"flows": [{"from": 0, "to": 1, "path": path}]},
        )[0]
        == 200
    )
    assert c.call(1, "GET", "%s/flows/%d/0" % (url, number))[1] == data


def flip_latest_snapshot():
    generation = lambda path: open(path, "rb").read(16)[12:16][::-1]
    with open(
        max(glob.glob(c.home(1) + "/data/segment-journal-*"), key=generation), "r+b"
    ) as journal:
        journal.seek(50)
        byte = journal.read(1)[0]
        journal.seek(50)
        journal.write(bytes([byte ^ 1]))


count, kept_size, released_size = (
    (24, 3000, 12000) if "--compacted" in sys.argv else (1, MIB, MIB)
)
flows = [os.urandom(kept_size) for _ in range(count)]
with Cluster(4) as c:
    c.boot()
    kept, released = ["/v1/coflows/" + new_id() for _ in range(2)]
    for url in kept, released:
        assert c.call(0, "PUT", url, {"open": True})[0] == 200
    for number, data in enumerate(flows):
        add(released, number, os.urandom(released_size))
        add(kept, number, data)
    for url in kept, released:
        assert c.call(0, "POST", url + "/seal?wait_ms=10000")[1]["state"] == "complete"
    for path in glob.glob(c.root + "/*"):
        os.remove(path)
    if "--control" not in sys.argv:
        c.call(0, "DELETE", released)
    time.sleep(10)
    c.kill(1)
    flip_latest_snapshot()
    c.start(1)
    time.sleep(8)
    got = [
        c.call(1, "GET", "%s/flows/%d/0" % (kept, number), timeout=25)[1]
        for number in range(count)
    ]
    left = len(glob.glob(c.home(1) + "/data/segment-[0-9]*"))
wrong = [answer["code"] for answer, data in zip(got, flows) if answer != data]
finish(
    not wrong,
    "%d of %d flows cannot be read %s; %d segments are left"
    % (len(wrong), count, sorted(set(wrong)), left),
)
