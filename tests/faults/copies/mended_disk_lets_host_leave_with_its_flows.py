#!/usr/bin/env python3
"""docs/copies.md: "A flow on a missing or faulty disk is not lost for good", and "A leaving host stays until live
holders have all that it sent and holds." docs/membership.md: only `--within` and `--now` lose flows.

One of a receiver's two disks drops out. `tagflow leave` rightly waits, so the operator mounts the disk again.
Expected: its flows are moved, and then the host leaves. Came: it leaves 3 s after the mount, without them.
It has a complete coflow and a cancelled one. With --control the disk is mounted again before the leave.
"""

import os
import subprocess
import sys
import time

from addressed import Site
from device import Image
from pool import until
from rig import BINARY, MIB, finish, new_id

CONTROL, COUNT = "--control" in sys.argv, 24


def stage(c, end):
    data = [os.urandom(MIB // 4) for _ in range(COUNT)]
    flows = [{"from": 1, "to": 0, "path": c.file(new_id(), it)} for it in data]
    url = c.submit(1, {"open": True})[0]
    assert c.call(1, "PUT", url + "/batches/0", {"flows": flows})[0] == 200
    assert until(lambda: c.call(1, "GET", url)[1]["flows_saved"] == COUNT, 30)
    state = c.call(1, "POST", url + end)[1]["state"]
    for flow in flows:
        os.unlink(flow["path"])
    return state, url, data


def is_served(c, url, index, data):
    path = f"{url}/flows/0/{index}"
    return any(c.call(host, "GET", path)[1] == data for host in c.daemons)


with Site(4) as c:
    c.found(only=[1, 2, 3])
    disk = Image(c.dir + "/image", c.home(0) + "/b")
    c.start_on("a", "b/d")
    c.settled()
    stages = [stage(c, "/seal?wait_ms=20000"), stage(c, "/cancel")]
    c.stop(0)  # so that no flow is served from memory
    c.start(0)
    c.settled()
    disk.shut_down()
    disk.detach()
    if CONTROL:
        for _, url, data in stages:
            assert not all(is_served(c, url, *it) for it in enumerate(data))
        disk.mount()
        time.sleep(6)
    leave = subprocess.Popen([BINARY, "leave", "--socket", c.home(0) + "/api.sock"])
    if not CONTROL:
        time.sleep(15)
        assert leave.poll() is None, "it did not wait for the disk"
        disk.mount()
    assert leave.wait(100) == 0
    c.kill(0)
    left = b"".join(open(it, "rb").read() for it in c.segments("b/d"))
    lost = {
        state: [it for n, it in enumerate(data) if not is_served(c, url, n, it)]
        for state, url, data in stages
    }
    disk.detach()
counts = {state: len(flows) for state, flows in lost.items()}
there = sum(it[:64] in left for flows in lost.values() for it in flows)
finish(
    not any(counts.values()),
    f"`leave` succeeded; of {COUNT} flows each, no host serves {counts}; {there} of those are on the leaver's disk",
)
