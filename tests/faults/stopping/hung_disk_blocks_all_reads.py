#!/usr/bin/env python3
# Mechanism: the store's files
"""When one of several disks hangs, "after 10 s, a read of it starts a refetch", and it costs only its own bytes.

A receiver has two disks. One stops answering, as a dying device does, while 16 reducers read flows that lie on it. All
sources are intact. 40 s later those readers must have their bytes, and a flow on the good disk must be readable too.
`--control` leaves the disk working. `--late` starts the readers only once the daemon has logged the hang.
Needs root, FUSE and a loop device.
"""

import glob
import os
import sys
import threading
import time

from device import Device, run
from rig import MIB, Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )


def save(data, name):
    url, _, _ = c.submit(
        0, {"flows": [{"from": 0, "to": 1, "path": c.file(name, data)}]}
    )
    assert c.outcome(0, url, 20) == "complete"
    return url + "/flows/0/0"


def read(url, data):
    got[url] = c.call(1, "GET", url, timeout=40)[1] == data


run("ip", "link", "set", "lo", "up")
with Cluster(4) as c:
    good, bad = c.dir + "/good", Device(c.dir + "/bad", c.dir + "/bad", 256 * MIB)
    try:
        c.boot(
            lambda host, text: (
                text.replace('dir = "data"', 'dir = ["%s", "%s/d"]' % (good, bad.point))
                if host == 1
                else text
            )
        )
        flows, on_good, on_bad, got = [], [], [], {}
        while len(on_bad) < 16 or not on_good:
            assert len(flows) < 600, "the flows do not spread over both disks"
            flows += [
                (save(data, "f%d" % (len(flows) + n)), data)
                for n, data in enumerate(os.urandom(4000) for _ in range(40))
            ]
            held = b"".join(
                open(path, "rb").read()
                for path in glob.glob(bad.point + "/d/segment-[0-9]*")
            )
            on_bad, on_good = (
                [f for f in flows if f[1] in held],
                [f for f in flows if f[1] not in held],
            )
        time.sleep(3)
        if "--control" not in sys.argv:
            bad.answers.clear()
        readers = [threading.Thread(target=read, args=flow) for flow in on_bad[:16]]
        if "--late" not in sys.argv:
            [reader.start() for reader in readers]
        # New coflows keep coming, so the daemon also has writes by which to notice the hang.
        end, count = time.time() + 20, 0
        while time.time() < end:
            save(os.urandom(2 * MIB), "new%d" % count)
            count += 1
            time.sleep(0.3)
        if "--late" in sys.argv:
            [reader.start() for reader in readers]
        noticed = "has stopped answering" in open(c.home(1) + "/log").read()
        bystander = c.call(1, "GET", on_good[0][0], timeout=20)[1]
        [reader.join() for reader in readers]
    finally:
        bad.answers.set()
        for host in list(c.daemons):
            c.kill(host)
        bad.remove()
served = sum(got.values())
finish(
    served == 16 and bystander == on_good[0][1],
    "%d of 16 readers of the disk were served within 40 s; a read of a flow on the good disk got %s; the log %s the hang"
    % (
        served,
        "its bytes" if bystander == on_good[0][1] else bystander,
        "names" if noticed else "does not name",
    ),
)
