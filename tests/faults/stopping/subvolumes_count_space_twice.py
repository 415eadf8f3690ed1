#!/usr/bin/env python3
"""Declared bytes get their room at admission, or the coflow is refused.

A receiver's two directories are subvolumes of one Btrfs disk with 319 MiB free. A coflow declares 360 MiB. It must be
refused, and not admitted and then failed. `--control` makes them plain directories. Needs root and a loop device.
"""

import os
import subprocess
import sys

from rig import MIB, Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )


def run(*command):
    subprocess.run(command, check=True, capture_output=True)


with Cluster(4) as c:
    point = c.dir + "/disk"
    run("truncate", "--size", "400M", point + ".image")
    run("mkfs.btrfs", point + ".image")
    run("mount", "--mkdir", "-o", "loop", point + ".image", point)
    try:
        for name in "ab":
            run(
                *(
                    ["mkdir"]
                    if "--control" in sys.argv
                    else ["btrfs", "subvolume", "create"]
                ),
                point + "/" + name,
            )
        both = f'dir = ["{point}/a/d", "{point}/b/d"]'
        c.boot(
            lambda host, text: text.replace('dir = "data"', both) if host == 1 else text
        )
        flow = {
            "from": 0,
            "to": 1,
            "path": c.file("a", os.urandom(30 * MIB)),
            "bytes": 30 * MIB,
        }
        url, status, _ = c.submit(2, {"flows": [flow] * 12})
        end = c.outcome(2, url, 40)
    finally:
        for host in list(c.daemons):
            c.kill(host)
        run("umount", point)
finish(status == 429, "the submission gives %d, and the coflow ends %s" % (status, end))
