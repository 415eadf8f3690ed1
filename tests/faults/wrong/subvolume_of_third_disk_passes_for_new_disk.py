#!/usr/bin/env python3
# Mechanism: the store's files
""" "Nothing is written beneath an unmounted disk that ... the daemon has seen mounted."

A host's second disk is mounted on a subvolume of a Btrfs disk that is not the system's. As in a container, the host sees only a volume that is
bound to that mount point. It restarts with its disk unmounted. `--control` leaves the Btrfs disk in sight. Nothing may be written there. Needs root and a loop device.
"""

import glob
import os
import subprocess
import sys
import time

from rig import Cluster, finish

if "FAULT_ISOLATED" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", "--net", sys.executable, *sys.argv],
        dict(os.environ, FAULT_ISOLATED="1"),
    )


def run(*command):
    subprocess.run(command, check=True, capture_output=True)


def is_written_beneath():
    with Cluster(1) as c:
        third, volume = c.dir + "/third", c.dir + "/volume"
        point = third + "/b"
        try:
            run("truncate", "--size", "400M", third + ".image")
            run("mkfs.btrfs", "--nodiscard", third + ".image")
            run("mount", "--mkdir", "-o", "loop", third + ".image", third)
            run("btrfs", "subvolume", "create", point)
            run("mount", "-t", "tmpfs", "disk", point)
            run("mount", "--mkdir", "--bind", point, volume)
            dirs = 'dir = ["data", "%s/d"]' % volume
            c.boot(lambda host, text: text.replace('dir = "data"', dirs))
            assert glob.glob(point + "/d/segment-journal-*")
            c.kill(0)
            run("umount", volume, point)
            run("mount", "--bind", point, volume)
            if "--control" not in sys.argv:
                run("umount", third)
            c.start(0)
            time.sleep(1.5)
            assert c.daemons[0].poll() is None
            c.kill(0)
            return bool(os.listdir(volume))
        finally:
            subprocess.run(["umount", "--lazy", "--quiet", volume, third], check=False)


run("ip", "link", "set", "lo", "up")
wrong = is_written_beneath()
finish(
    not wrong, "%s files lie beneath the unmounted disk" % ("some" if wrong else "no")
)
