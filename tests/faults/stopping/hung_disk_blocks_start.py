#!/usr/bin/env python3
""" "A daemon starts as long as one directory can be read", and a disk that hangs costs only its own bytes.

One of a stopped receiver's two disks stops answering. The daemon must start on the other, and serve within 70 s, which is
more than the host timeout. `--control` leaves the disk working. Needs root, FUSE and a loop device.
"""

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


run("ip", "link", "set", "lo", "up")
DATA = os.urandom(100_000)
with Cluster(4) as c:
    good, bad = c.dir + "/good", Device(c.dir + "/bad", c.dir + "/bad", 128 * MIB)
    try:
        c.boot(
            lambda host, text: (
                text.replace('dir = "data"', 'dir = ["%s", "%s/d"]' % (good, bad.point))
                if host == 1
                else text
            )
        )
        url, _, _ = c.submit(
            0, {"flows": [{"from": 0, "to": 1, "path": c.file("a", DATA)}]}
        )
        assert c.outcome(0, url, 20) == "complete"
        time.sleep(2)
        c.kill(1)
        if "--control" not in sys.argv:
            bad.answers.clear()
        with open(c.dir + "/log", "w") as log:
            c.daemons[1] = subprocess.Popen(
                [BINARY, "daemon", "--config", c.home(1) + "/tagflow.toml"], stderr=log
            )
        start, got = time.time(), None
        while got != DATA and time.time() < start + 70:
            time.sleep(0.2)
            got = c.call(1, "GET", url + "/flows/0/0", timeout=15)[1]
        took, health, log = (
            time.time() - start,
            c.call(1, "GET", "/healthz", timeout=2),
            open(c.dir + "/log").read(),
        )
    finally:
        bad.answers.set()
        for host in list(c.daemons):
            c.kill(host)
        bad.remove()
finish(
    got == DATA,
    "%.0f s after the start a read gets %s, /healthz gives %s, and the log %s the disk"
    % (
        took,
        "its bytes" if got == DATA else got,
        health[0] or health[1],
        "names" if bad.point in log else "does not name",
    ),
)
