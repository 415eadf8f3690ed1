#!/usr/bin/env python3
# Mechanism: the store's files
"""A new disk that is mounted at a dead one's path is taken up with no restart.

One of a receiver's two disks hangs for good while coflows arrive. It is unmounted, and an empty one is mounted there.
Needs root, FUSE and a loop device.
"""

import glob
import os
import sys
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
    flows[url + "/flows/0/0"] = data


run("ip", "link", "set", "lo", "up")
flows = {}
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
        bad.answers.clear()
        for number in range(15):
            save(os.urandom(2 * MIB), "new%d" % number)
            time.sleep(1)
        run("umount", "--lazy", "--no-canonicalize", bad.point)
        run("mount", "-t", "tmpfs", "disk", bad.point)
        end = time.time() + 20
        while (
            not (files := glob.glob(bad.point + "/d/segment-journal-*"))
            and time.time() < end
        ):
            save(os.urandom(2 * MIB), "later%f" % time.time())
            time.sleep(1)
        bad.answers.set()
        save(os.urandom(2 * MIB), "last")
        unread = sum(c.call(1, "GET", url)[1] != data for url, data in flows.items())
    finally:
        bad.answers.set()
        for host in list(c.daemons):
            c.kill(host)
        bad.remove()
finish(
    files and not unread,
    "20 s after it was mounted, the new disk has %d files of the journal; once the old one answers, %d flows cannot be read"
    % (len(files), unread),
)
