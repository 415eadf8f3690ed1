#!/usr/bin/env python3
# Mechanism: the store's files
"""A new disk that is mounted at a hung one's path is taken up with no restart.

A receiver starts while one of its two disks hangs, with nothing of that disk cached. It goes on without it. The disk is unmounted, and an empty one is mounted.
With `--control` the directory's name is still in the kernel's cache at the start. With `--link` a link leads to the disk. Needs root, FUSE and a loop device.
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


PATIENCE = 8 if "--link" in sys.argv else 20


def replace():
    """Whether the daemon takes up a new disk within `PATIENCE` seconds."""
    run("umount", "--lazy", "--no-canonicalize", bad.point)
    run("mount", "-t", "tmpfs", "disk", bad.point)
    end = time.time() + PATIENCE
    while not glob.glob(bad.point + "/d/segment-journal-*") and time.time() < end:
        save("later")
        time.sleep(1)
    return bool(glob.glob(bad.point + "/d/segment-journal-*"))


run("ip", "link", "set", "lo", "up")
with Cluster(4) as c:
    good, bad = c.dir + "/good", Device(c.dir + "/bad", c.dir + "/bad", 256 * MIB)
    try:
        path = bad.point
        if "--link" in sys.argv:
            path = c.dir + "/link"
            os.symlink(bad.point, path)
        dirs = 'dir = ["%s", "%s/d"]' % (good, path)
        c.boot(
            lambda host, text: text.replace('dir = "data"', dirs) if host == 1 else text
        )
        save("first")
        c.kill(1)
        if "--control" not in sys.argv:
            run("umount", bad.point)
            run("mount", "-o", "loop", bad.node, bad.point)
        bad.answers.clear()
        launch()
        save("second")
        time.sleep(12)
        taken = replace()
    finally:
        bad.answers.set()
        for host in list(c.daemons):
            c.kill(host)
        bad.remove()
finish(
    taken,
    "%d s after it was mounted, the new disk is %s"
    % (PATIENCE, "in use" if taken else "still empty"),
)
