#!/usr/bin/env python3
""" "A daemon starts as long as one directory can be read."

As `hung_disk_blocks_start`, but the disk has been mounted afresh, as after a reboot, so its directory is not in the kernel's
cache when it stops answering. `--control` leaves the disk working, and `--warm` leaves the cache. Needs root, FUSE and a loop device.
"""

import glob
import os
import subprocess
import sys
import time

from device import Device, run
from rig import BINARY, MIB, Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )


def save(data):
    path = c.file(os.urandom(8).hex(), data)
    url, _, _ = c.submit(0, {"flows": [{"from": 0, "to": 1, "path": path}]})
    assert c.outcome(0, url, 20) == "complete"
    return url + "/flows/0/0"


def launch():
    with open(c.dir + "/log", "w") as log:
        command = [BINARY, "daemon", "--config", c.home(1) + "/tagflow.toml"]
        c.daemons[1] = subprocess.Popen(command, stderr=log)


def two_disks(host, text):
    dirs = 'dir = ["data", "%s/d"]' % bad.point
    return text.replace('dir = "data"', dirs) if host == 1 else text


run("ip", "link", "set", "lo", "up")
with Cluster(4) as c:
    bad, data = Device(c.dir + "/bad", c.dir + "/bad", 128 * MIB), os.urandom(4000)
    try:
        c.boot(two_disks)
        url = save(data)
        time.sleep(2)
        c.kill(1)
        if "--warm" not in sys.argv:
            run("umount", bad.point)
            run("mount", "-o", "loop", bad.node, bad.point)
        if "--control" not in sys.argv:
            bad.answers.clear()
        launch()
        start, got = time.time(), None
        while got != data and time.time() < start + 70:
            time.sleep(0.2)
            got = c.call(1, "GET", url, timeout=15)[1]
        took, log = time.time() - start, open(c.dir + "/log").read()
        if "--why" in sys.argv:
            print(log, c.daemons[1].poll())
            for task in glob.glob("/proc/%d/task/*" % c.daemons[1].pid):
                print(
                    [
                        open(task + "/" + f).read()[:500]
                        for f in ("comm", "syscall", "stack")
                    ]
                )
    finally:
        bad.answers.set()
        for host in list(c.daemons):
            c.kill(host)
        bad.remove()
finish(
    got == data,
    "%.0f s after the start a read gets %s, and the log %s the disk"
    % (
        took,
        "its bytes" if got == data else got,
        "names" if bad.point in log else "does not name",
    ),
)
