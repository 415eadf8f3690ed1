#!/usr/bin/env python3
"""A source whose read hangs is set aside after 250 ms, and stops no other.

A sender has two disks, and one stops answering. One coflow has 20 flows that each join a block from the sound disk and one from
the hung disk, as a reducer's input does where maps wrote to both. Nothing is in the page cache. The next coflow names only a file on
the sound disk, and must complete. The host timeout is 6 s. With `--control` the 20 flows have both their blocks on the hung disk.
Needs root, FUSE and a loop device."""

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


def block(path):
    return {"path": path, "offset": 0, "length": 4096}


run("ip", "link", "set", "lo", "up")
with Cluster(4) as c:
    bad = Device(c.dir + "/bad", c.root + "/bad", 256 * MIB)
    try:
        c.boot(
            lambda host, text: text.replace(
                "host_timeout_ms = 60000", "host_timeout_ms = 6000"
            )
        )
        first = "bad/first-%d" if "--control" in sys.argv else "good/%d"
        pairs = [
            [c.file(name % n, os.urandom(4096)) for name in (first, "bad/%d")]
            for n in range(20)
        ]
        sound = c.file("good/sound", os.urandom(MIB))
        run("sync", "-f", bad.point, c.root)
        for path in sum(pairs, [sound]):
            with open(path, "rb") as file:
                file.read()  # Its access time is then written.
                run("sync", "-f", path)
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        bad.answers.clear()
        c.submit(
            2,
            {
                "flows": [
                    {"from": 0, "to": 1, "extents": [block(p) for p in pair]}
                    for pair in pairs
                ]
            },
        )
        time.sleep(4)
        url = c.submit(2, {"flows": [{"from": 0, "to": 3, "path": sound}]})[0]
        status = c.call(2, "GET", url + "?wait_ms=15000")[1]
    finally:
        bad.answers.set()
        for host in list(c.daemons):
            c.kill(host)
        bad.remove()
finish(
    status.get("state") == "complete",
    "the sound disk's coflow is %s %s"
    % (status.get("state"), status.get("failure", "")),
)
