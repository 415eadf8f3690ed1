#!/usr/bin/env python3
"""A power cut of all hosts loses no saved flow, and keys can be replaced "with no failure".

The hosts run in place on XFS. `rekey add` returns, they reload, a coflow completes, and the power goes. They must start again and serve
the flow. `--control` runs `sync` after the rekey. Needs root and a loop device.
"""

import fcntl
import os
import struct
import subprocess
import sys

from rig import BINARY, Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )
SHUT_DOWN, WITHOUT_FLUSH, DATA = 0x8004587D, 2, os.urandom(100_000)


def run(*command):
    subprocess.run(command, check=True, capture_output=True)


def stop():
    for host in list(c.daemons):
        c.kill(host)
    run("umount", point)


with Cluster(4) as c:
    point = c.dir + "/c"
    run("truncate", "--size", "400M", point + ".image")
    run("mkfs.xfs", point + ".image")
    run("mount", "--mkdir", "-o", "loop", point + ".image", point)
    try:
        c.boot()
        run("sync", "-f", point)
        run(BINARY, "rekey", "add", "--dir", point)
        if "--control" in sys.argv:
            run("sync", "-f", point)
        assert all(
            c.call(host, "POST", "/v1/host/reload")[0] < 300 for host in range(4)
        )
        url, _, _ = c.submit(
            2, {"flows": [{"from": 0, "to": 1, "path": c.file("a", DATA)}]}
        )
        assert c.outcome(2, url, 20) == "complete" and os.path.ismount(point)
        disk = os.open(point, os.O_RDONLY)
        fcntl.ioctl(disk, SHUT_DOWN, struct.pack("I", WITHOUT_FLUSH))
        os.close(disk)
        stop()
        run("mount", "-o", "loop", point + ".image", point)
        for host in range(4):
            c.start(host)
        sizes = [os.path.getsize(c.home(host) + "/host.key") for host in range(4)]
        running, got = (
            sum(daemon.poll() is None for daemon in c.daemons.values()),
            c.call(1, "GET", url + "/flows/0/0")[1],
        )
    finally:
        stop()
finish(
    got == DATA,
    "the key files have %s bytes, %d of 4 hosts start, and a read gets %s"
    % (sizes, running, "its bytes" if got == DATA else got),
)
