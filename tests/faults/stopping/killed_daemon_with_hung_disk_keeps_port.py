#!/usr/bin/env python3
# Mechanism: the store's files
# Expected to fail
"""A disk that hangs holds up no start.

One of a receiver's two disks hangs under writes, and is replaced as documented. The daemon is then killed, and started again. The old disk still hangs.
With `--control` it is stopped with SIGTERM instead. Needs root, FUSE and a loop device.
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


def save(name):
    data = os.urandom(2 * MIB)
    url, _, _ = c.submit(
        0, {"flows": [{"from": 0, "to": 1, "path": c.file(name, data)}]}
    )
    assert c.outcome(0, url, 20) == "complete"
    return url + "/flows/0/0", data


def launch():
    with open(c.home(1) + "/log", "w") as log:
        c.daemons[1] = subprocess.Popen(
            [BINARY, "daemon", "--config", c.home(1) + "/tagflow.toml"], stderr=log
        )
    end = time.time() + 70
    while (
        c.call(1, "GET", "/healthz", timeout=1)[0] != 200
        and c.daemons[1].poll() is None
        and time.time() < end
    ):
        time.sleep(0.2)


def replace():
    """Whether the daemon takes up a new disk within 20 s."""
    run("umount", "--lazy", "--no-canonicalize", bad.point)
    run("mount", "-t", "tmpfs", "disk", bad.point)
    end = time.time() + 20
    while not glob.glob(bad.point + "/d/segment-journal-*") and time.time() < end:
        save("later")
        time.sleep(1)
    return bool(glob.glob(bad.point + "/d/segment-journal-*"))


run("ip", "link", "set", "lo", "up")
with Cluster(4) as c:
    good, bad = c.dir + "/good", Device(c.dir + "/bad", c.dir + "/bad", 256 * MIB)
    try:
        dirs = 'dir = ["%s", "%s/d"]' % (good, bad.point)
        c.boot(
            lambda host, text: text.replace('dir = "data"', dirs) if host == 1 else text
        )
        bad.answers.clear()
        for number in range(12):
            url, data = save("new%d" % number)
            time.sleep(1)
        assert replace()
        c.daemons["old"] = old = c.daemons[1]
        old.terminate() if "--control" in sys.argv else old.kill()
        time.sleep(20)
        launch()
        got, log = c.call(1, "GET", url, timeout=20)[1], open(c.home(1) + "/log").read()
    finally:
        bad.answers.set()
        for host in list(c.daemons):
            c.kill(host)
        bad.remove()
finish(
    got == data,
    "20 s later a new daemon "
    + ("serves" if got == data else "says: " + log.strip()[-120:]),
)
