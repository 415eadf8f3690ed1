#!/usr/bin/env python3
# Mechanism: the store's files
# Upgrades from c847ee3
"""Saved flows are found without the journal, also where 0.3.0 ($TAGFLOW_OLD) has freed space around them.

Under 0.3.0 one receiver punches a hole before a complete flow, and another compacts some. The sources are cleaned up. Once their
`handovers_left` is 0 after the upgrade, both lose their journals, and the flows must still be read. With `--at-once` they lose them in the stop for
the upgrade. Then no read may give other bytes, and the flows must all be there when a directory with the old journal is listed.
With `--for-good` too, it never is.
"""

import glob
import os
import shutil
import sys
import time
from pathlib import Path

import rig
from rig import MIB, Cluster, finish, new_id

NEW, rig.BINARY = rig.BINARY, os.path.abspath(os.environ["TAGFLOW_OLD"])
# The receiver, and the sizes of a kept flow and of the released one before it.
PAIRS = [(1, MIB, MIB)] + [(2, 3000, 12000)] * 40


def add(url, number, host, size):
    data = os.urandom(size)
    path = c.file("%s-%d" % (url[-12:], number), data)
    batch = {"flows": [{"from": 0, "to": host, "path": path}]}
    assert c.call(0, "PUT", "%s/batches/%d" % (url, number), batch)[0] == 200
    assert read(url, number, host) == data
    return data


def read(url, number, host):
    return c.call(host, "GET", "%s/flows/%d/0" % (url, number), timeout=25)[1]


def segments(host):
    return set(glob.glob(c.home(host) + "/data/segment-[0-9]*"))


def is_upgraded(host):
    return c.call(host, "GET", "/v1/host")[1]["handovers_left"] == 0


def await_(done):
    end = time.time() + 20
    while not done() and time.time() < end:
        time.sleep(0.1)
    return done()


with Cluster(4) as c:
    c.boot()
    kept, released = ["/v1/coflows/" + new_id() for _ in range(2)]
    for url in kept, released:
        assert c.call(0, "PUT", url, {"open": True})[0] == 200
    flows = []
    for number, (host, kept_size, released_size) in enumerate(PAIRS):
        add(released, number, host, released_size)
        flows.append((number, host, add(kept, number, host, kept_size)))
    for url in kept, released:
        assert c.call(0, "POST", url + "/seal?wait_ms=10000")[1]["state"] == "complete"
    for path in glob.glob(c.root + "/*"):
        os.remove(path)
    first = segments(2)
    assert c.call(0, "DELETE", released)[0] == 200
    await_(lambda: segments(2) - first and first - segments(2))
    time.sleep(2)
    rig.BINARY = NEW
    for host in (0, 3) if "--at-once" in sys.argv else range(c.count):
        c.kill(host)
        c.start(host)
    if "--at-once" not in sys.argv:
        await_(lambda: is_upgraded(1) and is_upgraded(2))
    for host in 1, 2:
        c.kill(host)
        os.mkdir(found := c.home(host) + "/found")
        for path in glob.glob(c.home(host) + "/data/*journal-*"):
            shutil.move(path, found)
        c.start(host)
    if sys.argv[1:] == ["--at-once"]:
        answers = [(read(kept, n, host), data) for n, host, data in flows]
        codes = {it["code"] for it, data in answers if it != data}
        assert codes == {"data_lost"}, codes
        time.sleep(3)
        for host in 1, 2:
            c.stop(host)
            Path(c.home(host), "found", "format-3").touch()
            c.start_on("data", "found", host=host)
    wrong = [host for n, host, data in flows if read(kept, n, host) != data]
finish(not wrong, "%d flows of hosts %s cannot be read" % (len(wrong), set(wrong)))
